# A job that a requeued job's rank submitted, and that did not use `launch`, started from the snapshot of before the requeue

Rank: 1. Status: fixed. Tests: `cases.series.resubmitted_srun_job_inherits_resume`, `config.Options.WhatLaunchSetsCountsOnlyInItsOwnJob`.

**Found by** a model that tried to break the fix of bug 621.

**Cause.** The ranks' `HOLDFAST_RESTORE` names that snapshot, and only `launch` put the user's value back. The new job also inherited the file in which the first notes its stores.

**Fix.** `launch` and `run` tell their ranks which Slurm job they belong to. In any other, `open`, `launch` and `run` ignore all `HOLDFAST_LAUNCH_*` variables, and take the user's `HOLDFAST_RESTORE`. This rule replaces the fix of bug 621.

**Cost.** None. A program that reads `HOLDFAST_RESTORE` itself still sees what it inherited.
