# `pthread_cancel` of a thread in `holdfast_wait` crashed the rank

Rank: 2. Status: fixed. Tests: `cases.processes.cancelled_thread_crashes_rank`, `users.threads`.

**Found** by a model testing the clients.

**Cause.** The waiting thread drives the rank, and was unwound from `epoll_wait` with the loop pointing to its stack.

**Fix.** `CallerState` disables cancellation for the length of each C call. That alone, as first suggested, would turn the crash into a `pthread_join` that
never returns. So waits are cancellation points between their slices of 0.1 s, at the place where an interruption throws too. `close` and `leave` are not, since
destructors call them.

**Test.** The case fails on e3f1ec6 and passes now.
