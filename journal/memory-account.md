# One account of a rank's memory

**Problem.** A rank counted its tables and fragments, and nothing else. Old values that a snapshot kept were either not counted (rows) or counted as data (fragments).
So overwrites took ranks to 150% of their budgets, and a half-empty store was `Full`. Six caches each took their own share of the same free room, most of them once for each range.

**Rule.** Every byte beside live data is charged to `MemoryAccount`, as one of three uses.

| Use | Examples | At the limit |
|---|---|---|
| Under way | A gateway's buffers | New calls wait |
| Held | A cut's rows and fragments, lent stripes, failed puts' fragments, discarded tables | What is optional is dropped, then cuts give way or writes wait |
| Cached | Kept tries, gathered blocks, excerpts, old values that readers pull | Owners trim. All share half of the free room, or 16 MiB |

Only live data makes a write `Full`. A keeper cannot tell held fragments from live ones, so `Drop` now names them.

**A slow disk under constant overwrites.** Bounded memory, free writes and a finished snapshot cannot all hold.

| Option | Why not, or why |
|---|---|
| Always give the cut up | A busy store is never saved |
| Always let writes wait | One burst stalls for a whole save, and a stuck disk stops the job |
| Chosen: give a save's first cut up, then let writes wait while its rank reads pages | A burst costs one restart. A disk that makes no progress for 3.2 s loses the cut, and that time doubles with each cut, up to 30 s |

The first two were reasoned about, and not built. On real processes, 16 full ranks of 64 MiB were overwritten six times during a save at 5 MB/s a rank.
Every put succeeded and the snapshot was whole. The largest rank grew by 69 MiB, and by 84 MiB after the loss of a domain and then of two nodes.

**Writes under way are not held bytes.** Two puts could each get room at half of the keepers, and wait for the other's. The block room bounds them instead.
Beyond the budget, an overwrite gets credit for what it replaces only once its primary has answered a request for room, so lost Drops cannot let a keeper grow.

**Held bytes always get a sixteenth of the budget.** Repair may fill a rank to its budget or beyond. Without that floor, each overwrite there would end the snapshot.

**The lean code.** With one of seven keepers gone, 4+3 becomes 3+3, and a store at 80% needs 107%. An overdraft would have broken the budget.
A rank that is short of memory, or restoring, codes 4+2 instead, which is exactly what the older blocks are left with.

**Wrong guesses.** Giving readers' old values the caches' whole limit kept five values of 8 MiB in a budget of 64 MiB, where a test allows four. They cannot be trimmed later, so they get half.
Putting a fragment's bookkeeping into `price_of` counted it twice in `plan`, which adds a tenth for tables.

**Credit goes only to keepers that have the old fragment** (bug 2500). The primary says which. If keepers looked for it themselves, the later of two puts of one key would find it gone everywhere.

**Not charged.** Parked messages, blocks in the block room, and a rank's own calls keep their fixed bounds, which the manual lists as buffers or calls under way.
