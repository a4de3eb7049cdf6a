# A task of a job array that had lost its batch node held its nodes after its ranks had ended

Rank: 2. Status: fixed. Tests: `cases.arrays.array_task_is_never_cancelled`.

**Found by** a model that tried to break the fix of bug 767, which is not its cause.

**Cause.** Slurm 22.05 refused `scancel` by the task's own job ID. `launch` used the form `ARRAY_TASK` only for the task that has the array's ID.

**Fix.** It asks `squeue` for the job's name before it cancels it. The array's variables will not do, as a job may have inherited them. A step can be signalled by the plain ID, so that is unchanged.

**Cost.** One more query before such a cancel.
