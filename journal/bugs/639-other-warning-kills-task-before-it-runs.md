# A warning signal other than SIGTERM, SIGUSR1 or SIGUSR2 that kills a task of `launch` as it starts holds the job up for five minutes

Rank: 3. Status: open. Tests: `cases.operator.other_warning_kills_task_before_it_runs`.

**Found by** a model that tried to break the fix of bug 479.

**Cause.** `has_warned_task` knows the messages of `srun` for those three only.

No fix was tried, as there was no time left to test one. It could know all that `block_warning_signals` lists.
