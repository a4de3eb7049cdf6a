# A small job refuses writes for good, as a leaver waits for rewrites that the floor refuses

Rank: 3. Status: open. Tests: none yet; `holdfast sim --seed 1000000000000246` showed it when [repair](../repair.md) was changed.

**Found by** the seed search, in one of over 1,000 coded seeds. No data is lost.

**How it showed.** Four of five nodes leave, and three ranks restart on one node. The ranks that stay are then on two nodes, so every range is below the floor. The last leaver never goes, and no write succeeds.

**Cause**, read from the trace. The leaver has fragments that blocks need, so it is not drained, and the floor stays. The rewrites that would free it are writes, and the floor refuses them.
The seed passes before that change, which shifts all random numbers. These rewrites are critical and need no turn, so the fault is probably older.
