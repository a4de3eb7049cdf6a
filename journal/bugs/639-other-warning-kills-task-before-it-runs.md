# A warning signal other than SIGTERM, SIGUSR1 or SIGUSR2 that killed a task of `launch` as it started held the job up for five minutes

Rank: 3. Status: fixed. Tests: `cases.launching.other_warning_kills_task_before_it_runs`, `batch.SrunMessages.*`.

**Found by** a model that tried to break the fix of bug 479.

**Cause.** `has_warned_task` knew the messages of `srun` for those three only.

**Fix.** It knows every signal that a task would have passed on to its ranks. A crash or SIGKILL is still no warning, as a new step would not help on that node.

**Cost.** As for bug 479: ranks that start after the signal do not get it.
