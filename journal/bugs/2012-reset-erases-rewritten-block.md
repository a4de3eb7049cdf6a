# `recover --reset-lost` erases a block that has survived, and that a get has just returned

Rank: 1. Status: fixed. Tests: `cases.recovery.reset_erases_rewritten_block`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Too many keepers die while a primary is rewriting one block, which it has whole in its memory. So the range's blocks are counted as lost. The rewrite then ends, and that block can be read again. A reset that is run before the next count erases it all the same.
Promise: docs/recovery.md (`--reset-lost` empties only the keys that are lost; "keys that survived are kept").
--control waits 5 s between the get and the reset.

**Cause** (read): BlockCensus::count in replication/block_census.cpp names a lost block by key and version, and add_to reports its last count until the next one, which rests longer the more heads there are. settle_blocks in cli/recover.cpp erases by that version, but a rewrite keeps the version.

**Fix.** A block is not lost while its primary is rewriting it, or has inherited such a rewrite. Its gets are then `Unavailable`; before, they were `Lost`, and later gave the value. Every commit also takes its keys out of the count's list of lost blocks, so `recover` no longer waits for a new count after each 64 erasures.

**Test.** The case fails at 1a94ae0c, and passes with the fix.

**Cost.** A primary keeps the keys of all its lost blocks in memory, not only 64.
