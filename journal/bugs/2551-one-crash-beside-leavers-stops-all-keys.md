# One crash while most ranks hand over stops every key, though the leavers still run

Rank: 2. Status: open. Tests: `cases.leaving.one_crash_beside_leavers_stops_all_keys`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** Nine of twelve ranks called `leave`, and one of the other three was killed meanwhile. After 35 s eleven ranks answered, and keys were unavailable, in 4 of 4 runs and 0 of 3 controls. A random job of eight met it when a leaver was killed. The promise: five nodes in three domains carry on unaided, and a leaver serves on if no rank can take its copies.

**Cause** (read, not proved by a fix). No list may take on a leaver, and `View::meets_floor` still counts the dead rank among those that stay. So the job is treated as one of three nodes before the others have gone.
