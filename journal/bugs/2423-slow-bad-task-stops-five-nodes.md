# One bad task that outlasts its lease kills three of five nodes, and stops the store

Rank: 2. Status: fixed. Tests: `cases.coordination.slow_bad_task_stops_five_nodes`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Five nodes are in one domain. A task of 5 s with a lease of 2 s crashes its owners. Three ranks died, and every range was unavailable. With a long lease two died, the loops ended `TaskFailed`, and all keys were read. It showed in 3 of 3 runs, and in none of 3 controls.

**Cause.** `Takeovers::add_own_try` puts an owner in the group of a live one of its domain, so their two crashes count as one, however far apart. `weigh_risk` then took the risk of a third, as all deaths were in one domain.

**Fix.** If owners have crashed on several nodes of a domain that still stands, the task is set aside rather than given to a rank whose crash could stop the store for good. The case then passed in both of 2 runs.

**Cost.** In a job with no rank to spare, a sound task fails if the nodes of both its owners die. `retry_failed` puts it back.
