# A lost node that returned shut its spare's rank out, and was then killed

Rank: 1. Status: open. Tests: `cases.launching.rank_returns_before_its_task`, `cases.launching.returning_node_beats_its_spare`, `batch.Dispatch.AReplacedNodeEndsItsRanksUnlessARangeMayNeedThem`.

**Found by** a model testing the operator's tools.

**How it showed.** The cable was mended while the spare's program was loading. That was refused as a duplicate, and nobody waited for the old process.

**Cause.** A move did not end the old ranks.

**Fix.** The roster names a replaced node, whose tasks then kill their ranks. That is not done if it may hold a last copy ([bug 469](469-returning-node-beats-spare-of-small-job.md)).
In that case, or if the node has been without the file system too and its ranks return first, the spare's rank can still be refused. The job then fails with that rank's code.

**What was tried or considered.** Moving the ranks back fails if some of a node's ranks have been replaced and others have returned.

**Cost.** None is known.

**Reopened** for both of those. The first test shows the second, with a paused task, at 1a94ae0c, in 1 of 1 runs; its control passes. No further fix was tried, for lack of time.
