# After one node's pause, a store refuses all new keys for good, though its data has not grown and all ranks are up

Rank: 2. Status: fixed. Tests: `cases.memory.store_stays_full_after_a_pause`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Sixteen ranks are filled with blocks to three quarters of their budgets. One pauses for a few seconds, in which the job overwrites each block by one of the same size. Those are coded 9+6 on the other fifteen, and take a ninth more of each. The rank returns, and keeps nothing. No block is ever coded 10+6 again, so the others stay over four fifths.
Promise: docs/guarantees.md (all returns if ranks were only paused), docs/guarantees.md, and docs/settings.md (the same data fitted before).

**Cause** (read): Rewrites::need_of in src/replication/rewrites_needs.cpp leaves a block alone unless two keepers are missing or have become free (kMissingKeepersWorthARewrite), even while its keepers are full. The control pauses nobody.

**Fix.** A block is rewritten whenever the present keepers would give it smaller fragments. And a rank that is short of memory keeps the data rows that it had before a keeper was lost, if the block still survives every promised fault (`leaner_code`).

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** The blocks that were written while one keeper was away are rewritten after its return, at the lowest urgency. A put with the lean code may have no keeper to spare, and then waits for the slowest.
