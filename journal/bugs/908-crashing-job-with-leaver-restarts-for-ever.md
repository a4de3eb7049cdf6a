# A job that crashed in every life was restarted for ever if a rank left and worked on

Rank: 2. Status: fixed. Tests: `cases.respawning.crashing_job_with_leaver_restarts_for_ever`.

**Found by** a model that tried to break the fix of [bug 750](750-living-leaver-blocks-resume.md), which caused it.

**How it showed.** The ranks crashed, timed out in `open` beside the leaver, resumed from the same snapshot once that had ended, and crashed again. They were never given up.

**Cause.** A timeout beside a leaver was not just left out of `RespawnBudget`. It emptied it, and so the crashes before it were forgotten.

**Fix.** Such a timeout leaves the budget as it is. The kill that ended the store then still counts, and would have taken a whole failure from what is left, which bug 750 found too little.
So a rank is now given up at four whole failures, as the manual says, and not at just over three.

**Test.** The case fails before the fix.

**Cost.** A rank that is killed in every life is given up at the 400th kill, not the 301st. Time spent in such timeouts does not add up to the ten minutes after which failures are forgotten.
