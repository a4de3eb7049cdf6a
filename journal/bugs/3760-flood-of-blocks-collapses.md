# When all ranks put blocks and repeat none that fail, the job stores a fraction of what its links carry

Rank: 2. Status: open. Tests: `cases.blocks.flood_of_blocks_collapses`.

**Found by** a model tracing bursts of blocks, at 3d83c52e.

**How it showed.** 48 ranks on 12 links of 100 Mbit/s put blocks of 4 MiB. One writer on each node stored 70 MB/s, and 96 writers 16. The links stayed full.
That breaks what docs/api.md says of overload.

**Cause**, traced. Nothing bounds the blocks that a node has under way while its processors have time. They share its link, pass their deadline together, and are thrown away.

The [scoreboard](../scoreboard.md) measures it in `flood-48`, `flood-192` and `flood-768`.
