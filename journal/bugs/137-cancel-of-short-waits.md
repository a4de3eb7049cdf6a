# `pthread_cancel` never ended a thread whose waits each lasted under 0.1 s

Rank: 2. Status: fixed. Tests: `cases.calls.cancel_never_ends_loop_of_short_waits`.

**Found** by a model trying to break the fix of [bug 18](018-cancelled-thread.md). The thread followed a key that was written every 20 ms.

**Cause.** Only the end of a slice in which nothing came was a cancellation point.

**Fix.** So is the beginning of a wait for a key, a task or a queue. Nothing has started or been taken by then, so no result is lost.

**Test.** The case failed before the fix, and passes now.
