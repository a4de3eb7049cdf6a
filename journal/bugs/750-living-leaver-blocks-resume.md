# A store whose ranks all die does not resume while a rank that has left it still runs

Rank: 2. Status: open. Tests: `cases.operator.living_leaver_blocks_resume`.

**Found by** a model testing the operator's tools. It is a form of bug 623.

**How it shows.** The restarts fail with "rank 5 never arrived", until they are given up. The snapshot is whole, and a new job can start from it.

**Cause.** A store starts only with all its ranks. To `DeadStoreWatch`, a process that runs and was never restarted may carry the store, so it restarts nothing.

| Way | What stops it |
|---|---|
| End every first process that does not answer, once the others wait | It may be paused or cut off, and hold copies that `recover` could save |
| Have `leave` write a mark, and end those that have one | It destroys work that needs no store. With no view, the launcher cannot tell whether there is a snapshot to resume from, so that might be for nothing |
| Start the new store without it | Only ranks that have arrived may be absent at a start |
| Start `holdfast serve` in its place | What it wrote after the snapshot is lost, and nobody writes it again. Ranks that have ended are run again for that reason, and this one cannot be while it runs |

The last was tried by hand in the case: the job resumed and exited with 0, and the rank that had left ran on. It was not built in, as a job that fails would then succeed without that rank's results.
The others were reasoned, not tried. The second could be made safe if the job's record named its series.
