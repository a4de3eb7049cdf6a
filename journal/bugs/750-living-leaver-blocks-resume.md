# A store whose ranks all die does not resume while a rank that has left it still runs

Rank: 2. Status: fixed. Tests: `cases.respawning.drained_waiter_blocks_resume`, `cases.respawning.living_leaver_blocks_resume`, `cases.respawning.living_leaver_blocks_resume_under_launch`, `cases.respawning.waiting_leaver_blocks_resume`, `cases.respawning.waiting_leaver_blocks_resume_under_launch`, `cases.respawning.leaver_blocks_resume_or_loses_writes`.

**Found by** a model testing the operator's tools. It is a form of bug 623.

**How it showed.** The restarts failed with "rank 5 never arrived", until they were given up. The snapshot was whole, and a new job could start from it.

**Cause.** A store starts only with all its ranks. To `DeadStoreWatch`, a process that runs and was never restarted may carry the store, so it restarts nothing. Meanwhile each timeout of a restart counted as a failure of its own.

**First fix.** It does not count if the restart had proved the store dead, and another process of the job still runs on a node that reports. When that one ends, bug 623's rule starts it again, and the job resumes.
The launcher waits for that process in any case, so no job that used to end now hangs.

**Test.** The first two cases fail before the fix. Of 240 jobs with random leavers, timeouts of 1.5 to 3 s and 16 at a time on four cores, 239 resumed, or failed as they should for lack of a snapshot. In the other, starts kept missing the timeout of 1.5 s after the leaver had ended.

**Cost.** Until then the others start again at each `HOLDFAST_TIMEOUT`, and log it.

**What failed.** The first version took rank 0's meeting as proof of the store's death, and there is none if rank 0 is the leaver. The second counted each such timeout as a first failure.
That left too few for a start that began just as the others' time ran out, and 3 of 48 jobs failed.

**Second fix.** The job still stood still for as long as the leaver ran, so for ever if that waited for the others. Now [a stand-in](../stand-ins-for-leavers.md) opens the new store in its place.
The first fix remains for a process that runs on with no mark of a leave.

**Third fix.** A drained process had no such mark, and stopped the job for good if it waited for the others. It now writes one ([bug 909](909-restarted-leaver-is-killed.md)), and gets a stand-in. The first test fails before and passes after.
