# After a task of `launch` was killed, a job whose ranks all died never resumed

Rank: 2. Status: fixed. Tests: `cases.respawning.killed_first_task_blocks_resume`.

**Found by** a model that tried to break the fix of bug 764. That fix caused it for a node's first task, as the node no longer passed for lost.

**How it showed.** Seven restarts waited for the eighth rank until they timed out, again and again.

**Cause.** A store resumes only with all its ranks. Each task restarts only its own, so nobody restarted those of a killed one.

**Fix.** The node's lead takes them for ranks of its own that have ended. So it starts them when the store goes back to a snapshot, also on a spare that had lost a task while idle.

**Cost.** Such a rank has the lead's `SLURM_LOCALID`, processors and GPUs, and its `HOLDFAST_RESTARTS` does not count the restarts by the killed task.
