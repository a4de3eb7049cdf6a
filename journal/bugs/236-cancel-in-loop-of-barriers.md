# `pthread_cancel` never ended a thread whose barriers each lasted under 0.1 s

Rank: 2. Status: fixed. Tests: `cases.coordination.cancel_never_ends_loop_of_barriers`.

**Found** by a model testing the clients.

**Cause and fix.** The fix of bug 137 made the beginning of a wait a cancellation point, but not that of a barrier or a claim. Now all five kinds of wait have one.

**Test.** The case fails before the fix and passes now.
