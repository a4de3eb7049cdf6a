# With one link cut, the job closed under a rank that worked

Rank: 1. Status: fixed. Tests: `cases.leaving.close_ends_job_under_working_rank`, `membership.Close.WaitsForASuspendedRankThatNoSeatCanReach`.

**Found by** a model testing membership.

**How it showed.** A rank was suspended for one cut link, and went on making successful calls. 30 s later the job closed without it.

**Cause.** Only the council's first seat called the absent, over its own link, which was the cut one.

**Fix.** Any rank that is up, and gets any message from a suspended rank that has not finished, tells the council (`lifecycle/sightings`).
The view then awaits that rank for another 30 s. No call can succeed without some rank hearing it. The case failed before and passes now.

**What was tried.** Weighed on paper: witnesses, the finder's idea, are a sample, and can all be on the wrong side. Telling only the first
seat fails when the cut lies between seats. Reporting only once the others have finished leaves the first report 2 s to arrive, less than a
repeated petition can take.

**Cost.** A view every 12 s while a suspended rank runs. At first it was every 5 to 10 s, which gave a cut of 10 s one view more than its test allows.
