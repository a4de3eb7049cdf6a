# A guest that was paused across a wait's timeout ended `Unavailable`, though the value had come in time

Rank: 3. Status: fixed. Tests: `cases.core.paused_guest_drops_waits_answer`.

**Found by** a model that tried to break the fix of [bug 785](785-guest-wait-outlasts-timeout.md). That fix let it show after a pause of 0.3 s past the timeout, where it had taken 1.9 s.

**Cause.** The loop polls after a pause, and reads a rank's small lanes at once. But a guest's one connection counts as bulk, so its read is deferred until after deadlines have been judged.

**Fix.** A guest does a turn of its deferred work before it gives up a call.

**Test.** The case fails before the fix, and passed 8 of 8 runs with it.

**Cost.** An overdue call may end later by the time that 256 KiB take to read. Answers behind more than that are still given up.

**Wrong guesses.** A stop interrupts `epoll_wait`, so the wait was repeated after that. Then the socket's watcher was told to look, in case the other thread had taken its event. The case failed in every run of both.
