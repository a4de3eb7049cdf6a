# `launch` ended a resumed job under a rank that had ended once before its task was killed

Rank: 3. Status: fixed. Tests: `cases.respawning.killed_task_of_early_leaver_ends_resumed_job`.

**Found by** a model that tried to break the fix of [bug 772](772-killed-task-blocks-resume.md). Before that, such a job could not resume at all.

**How it showed.** The job ended with 137 while that rank was writing its results after `close`.

**Cause.** The rank had two codes on the noticeboard, its own and its killed task's. Only the lower was withdrawn when it was started again, so it passed for ended.

**Fix.** All of its codes are withdrawn.

**Test.** The case fails before the fix.

**Cost.** None.
