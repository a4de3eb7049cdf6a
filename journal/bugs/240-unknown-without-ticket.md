# A write that its caller gave up ended `Unknown` with no ticket

Rank: 3. Status: fixed. Tests: `cases.leaving.write_during_leave_has_no_ticket`, `runtime.Loop.AWriteThatItsCallerGaveUpIsSettledByItsLateOutcome`.

**Found** by a model testing the clients: on a store that was leaving, `settle` gave `InvalidArgument` and not `Closed`. The manual had been changed to allow
the missing ticket in a rank without memory. The model that fixed it reproduced the first with a guest that leaves while its ranks are paused.

**Cause.** Only a rank or a guest issued tickets. When it was stopped, or stood still for want of memory, the loop ended the write by itself, and later dropped
the true outcome.

**Fix.** The loop issues a ticket of its own, which needs no memory, and keeps the outcome when it comes. That answers the settle. If it is `Unknown` too, the
settle goes on with the rank's ticket.

**Test.** The case fails before the fix. The unit test settles such writes before and after each kind of late outcome. We could not get a real rank without
memory to give a write up: in 3 runs of 4 such ranks, with erases among their calls, none ended `Unknown`.
