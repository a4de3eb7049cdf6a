# A forked child's `barrier` hangs, where it should end `Closed`

Rank: 3. Status: fixed. Tests: `cases.processes.forked_childs_barrier_hangs`.

**Found by** a model testing the clients in C and C++.

**How it showed.** Threads of a rank used a ledger while the main thread forked. One of the first 7 children hung in `barrier` on its parent's store (3 of 3 runs; none of 11,880 with `get`).

**Promise.** holdfast.h: calls in a child made by `fork` end `Closed`.

**Cause.** `holdfast_barrier` reaches `SessionClient::held_crew` before anything has checked for a fork, and that locks a mutex which another thread held. `client_of` in src/api/boundary.h makes no check, unlike `usable`. A slice's `recent_heads` and a large put's `unfinished_uploads` are reached as early (read). 1a94ae0c has it too (1 of 1).

**Fix.** `client_of` checks for a fork, so every recipe does before it takes any lock.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
