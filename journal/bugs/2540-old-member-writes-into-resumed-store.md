# A member writes into the store that has gone back to a snapshot, and the job succeeds without some results

Rank: 1. Status: open. Tests: `cases.launching.old_member_writes_into_resumed_store`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** Members attach anew for each step. All servers were killed, and resumed from step 2. The old members stored steps 5 and 6 there, so their successors skipped 3 and 4, and the job exited with 0, in 4 of 4 runs and 0 of 3 controls. With steps of 1 to 2 s and a kill at a random time, 4 of 4 jobs also succeeded, without 7 to 20 of their 84 results. The promise: after all ranks die the whole job goes back to its snapshot, and a member's old processes get `Closed`.

**Cause** (read, not proved by a fix). The resumed store's view has no `lives`, and a member's life names a directory, not a launch. `Dispatcher::review_store` restarts members only once the store serves, and their nodes follow a round later.
