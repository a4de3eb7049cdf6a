# A store whose ranks all die does not resume while a rank that has left it still runs

Rank: 2. Status: partly fixed. Tests: `cases.operator.living_leaver_blocks_resume`, `cases.operator.living_leaver_blocks_resume_under_launch`, `cases.operator.waiting_leaver_blocks_resume`.

**Found by** a model testing the operator's tools. It is a form of bug 623.

**How it showed.** The restarts failed with "rank 5 never arrived", until they were given up. The snapshot was whole, and a new job could start from it.

**Cause.** A store starts only with all its ranks. To `DeadStoreWatch`, a process that runs and was never restarted may carry the store, so it restarts nothing. Meanwhile each timeout of a restart counted as a failure of its own.

**Fix.** It does not count if the restart had proved the store dead, and another process of the job still runs on a node that reports. When that one ends, bug 623's rule starts it again, and the job resumes.
The launcher waits for that process in any case, so no job that used to end now hangs.

**Test.** The first two cases fail before the fix. Of 240 jobs with random leavers, timeouts of 1.5 to 3 s and 16 at a time on four cores, 239 resumed, or failed as they should for lack of a snapshot. In the other, starts kept missing the timeout of 1.5 s after the leaver had ended.

**Cost.** Until then the others start again at each `HOLDFAST_TIMEOUT`, and log it.

**What failed.** The first version took rank 0's meeting as proof of the store's death, and there is none if rank 0 is the leaver. The second counted each such timeout as a first failure.
That left too few for a start that began just as the others' time ran out, and 3 of 48 jobs failed.

**Still open.** The job stands still for as long as the leaver runs, so for ever if that waits for the others. An operator can end it, and the job then resumes.

| Way | What stops it |
|---|---|
| End every first process that does not answer, once the others wait | It may be paused or cut off, and hold copies that `recover` could save |
| Have `leave` write a mark, and end those that have one | It may be writing out results that the snapshot lists as done, which its restart would not make again |
| Start the new store without it | Only ranks that have arrived may be absent at a start |
| Start `holdfast serve` in its place | What it wrote after the snapshot is lost, and nobody writes it again |

The last was tried by hand in the case: the job resumed and exited with 0, and the rank that had left ran on. It was not built in, as a job that fails would then succeed without that rank's results.
The others were reasoned, not tried.
