# When all ranks put blocks and repeat none that fail, the job stores a fraction of what its links carry

Rank: 2. Status: fixed. Tests: `cases.blocks.flood_of_blocks_collapses`, `sim.NodeLine.AFloodThatRepeatsNothingStoresMostOfWhatTheLinksCarry`.

**Found by** a model tracing bursts of blocks, at 3d83c52e.

**How it showed.** 48 ranks on 12 links of 100 Mbit/s put blocks of 4 MiB. One writer on each node stored 70 MB/s, and 96 writers 16. The links stayed full.
That broke what docs/api.md says of overload.

**Cause**, traced. Nothing bounded the blocks that a node had under way while its processors had time. They shared its link, passed their deadline together, and were thrown away.

**Fix.** Each node has one line for its outgoing blocks, bounded by what it has lately moved. See [uploads.md](../uploads.md). In two runs the 96 writers then stored 70 and 58 MB/s.

**Cost.** A first try that would be late ends `Unavailable` without being sent.

The [scoreboard](../scoreboard.md) measures it in `flood-48`, `flood-192` and `flood-768`.
