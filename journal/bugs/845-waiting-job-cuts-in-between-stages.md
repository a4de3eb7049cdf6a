# A job that waited for another's series took it between two stages, and the next stage resumed from the wrong data

Rank: 1. Status: fixed. Tests: `cases.series.waiting_job_cuts_in_between_stages`.

**Found by** a model that tried to break the first fix of [bug 844](844-chained-job-is-refused.md), which caused it.

**How it showed.** A second job shared a series by mistake, and started during the first job's first stage. That job's second stage read what the second job had saved, and both exited with 0.

**Cause.** `open` waited up to 150 s for the other store to end, whether or not its job was ending.

**Fix.** That wait is gone, so `open` refuses after 3 s again. Only `launch` waits, and only for a job that Slurm is ending.

**Cost.** Bug 844 is open again without `launch`. As before, a series is guarded only while a store runs, so a job that starts between another's stages, or in the 3 s before, is let in.
