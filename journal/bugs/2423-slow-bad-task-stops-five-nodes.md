# One bad task that outlasts its lease kills three of five nodes, and stops the store

Rank: 2. Status: open. Tests: `cases.coordination.slow_bad_task_stops_five_nodes`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Five nodes are in one domain. A task of 5 s with a lease of 2 s crashes its owners. Three ranks died, and every range was unavailable. With a long lease two died, the loops ended `TaskFailed`, and all keys were read. It showed in 3 of 3 runs, and in none of 3 controls.

**Cause.** `Takeovers::add_own_try` puts an owner in the group of a live one of its domain, so their two crashes count as one, however far apart. `weigh_risk` then takes the risk of a third, as all deaths are in one domain.
