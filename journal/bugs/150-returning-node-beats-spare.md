# A lost node that returned shut its spare's rank out, and was then killed

Rank: 1. Status: fixed. Tests: `cases.launching.needed_node_returns_before_its_spare`, `cases.launching.rank_returns_before_its_task`, `cases.launching.returning_node_beats_its_spare`.

**Found by** a model testing the operator's tools.

**How it showed.** The cable was mended while the spare's program was loading. That was refused as a duplicate, and nobody waited for the old process.

**Cause.** A move did not end the old ranks.

**Fix.** The roster names a replaced node, whose tasks then kill their ranks. That is not done if it may hold a last copy ([bug 469](469-returning-node-beats-spare-of-small-job.md)).
In that case, or if the node has been without the file system too and its ranks return first, the spare's rank could still be refused. The job then failed with that rank's code.

**What was tried or considered.** Moving the ranks back fails if some of a node's ranks have been replaced and others have returned.

**Second fix.** It no longer rests on the old node's task. The supervisor marks each moved process in `HOLDFAST_DIR`, and the spare's rank waits instead of taking it for a duplicate.
Once its node is evicted, the spare's join replaces it even if it is up, though never if it has a last copy. A node that was spared for its copies is evicted when it is back and a survey shows that nothing needs it.
The first two tests fail before and pass after.

**What failed.** The first version judged each returning node alone. It evicted all three holders of a range in one round, and the new case lost its key.

**Rejected.** Draining the old rank, as a job of three nodes cannot spare one.

**Cost.** The spare's rank waits for repair, and fails at `HOLDFAST_TIMEOUT` if the old process is needed for longer. An old process that nobody kills gets `Closed`.
