# A member writes into the store that has gone back to a snapshot, and the job succeeds without some results

Rank: 1. Status: fixed. Tests: `cases.launching.old_member_writes_into_resumed_store`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** Members attach anew for each step. All servers were killed, and resumed from step 2. The old members stored steps 5 and 6 there, so their successors skipped 3 and 4, and the job exited with 0, in 4 of 4 runs and 0 of 3 controls. With steps of 1 to 2 s and a kill at a random time, 4 of 4 jobs also succeeded, without 7 to 20 of their 84 results. The promise: after all ranks die the whole job goes back to its snapshot, and a member's old processes get `Closed`.

**Cause,** at a9ccf916, confirmed by the fix. The resumed store's view has no `lives`, and a member's life names a directory, not a launch. `Dispatcher::review_store` restarts members only once the store serves, and their nodes follow a round later.

**Fix.** A member is told the launch ID of its store, and its `attach` ends with `Closed` if another store answers in that directory. While the new store loads, `launch` counts no failure against a member. See [A member has one store](../a-member-has-one-store.md).

**Test.** The case failed in one more run before the fix, and passes with it, as does its control. A unit test of the dispatcher covers the load, and failed without its line of the fix.

**Cost.** One comparison in `attach`, and nothing on the path of a call.
