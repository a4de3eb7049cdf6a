# When all ranks put blocks and do not repeat them, the job stores a fraction of what its links carry

Rank: 2. Status: fixed. Tests: `cases.overload.flood_of_blocks_collapses`, `sim.NodeLine.AFloodThatRepeatsNothingStoresMostOfWhatTheLinksCarry`.

**Found by** a model measuring bursts of blocks, at 3d83c52e.

**How it showed.** 48 ranks on 12 links of 100 Mbit/s put blocks of 4 MiB. Twelve writers stored 64 MB/s, and 96 writers 4 MB/s.

**Cause.** Each rank could always have two blocks under way, and a node's ranks took turns only on busy processors. So a node's blocks shared its link, passed their deadline together, and were thrown away.

**Fix.** Each node has one line for its outgoing blocks, bounded by what it has lately moved. See [uploads.md](../uploads.md).

**Test.** The case shows the fault at 3d83c52e. In two runs the 96 writers now store 70 and 58 MB/s.

**Cost.** A first try that would be late ends `Unavailable` without being sent.
