# Blocks that are overwritten while a snapshot is saved take every rank far past its budget

Rank: 2. Status: open. Tests: `cases.memory.snapshot_doubles_coded_memory`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Eight ranks are filled to 75% of their budgets with blocks. A snapshot begins on a disk that is slow, and the job overwrites each block once. The keepers hold the old and the new fragments of all of them.
Promise: docs/settings.md (only the repair of an unavailable range exceeds the budget), and docs/settings.md (the last fifth of the budget is for calls under way, snapshots and repair).

**Cause** (read): Keeper::fits in src/coding/keeper.cpp gives an overwrite credit for the fragment that it will replace, but Stripes::drop_unneeded keeps that fragment while a cut needs it. Reads::tick gives a cut up only when the system refuses memory, and not when the budget is used up. The control saves no snapshot. It needs a C compiler, for the slow disk.
