# A guest that was paused across a wait's timeout ended `Unavailable`, though the value had come in time

Rank: 3. Status: fixed. Tests: `cases.guests.paused_guest_drops_waits_answer`, `cases.guests.paused_guest_drops_many_waits_answers`.

**Found by** a model that tried to break the fix of [bug 785](785-guest-wait-outlasts-timeout.md). That fix let it show after a pause of 0.3 s past the timeout, where it had taken 1.9 s.

**Cause.** The loop polls after a pause, and reads a rank's small lanes at once. But a guest's one connection counts as bulk, so its read is deferred until after deadlines have been judged.

**Fix.** A guest does a turn of its deferred work before it gives up a call. If it has heard from its gateway since it woke, a long wait has 1.9 s from then.
The first step alone saved only about 120 KB of answers, as a model testing it showed: the connection had ended behind those, and the others had no time to be asked again.

**Test.** Each case fails before its step of the fix.

**Cost.** An overdue call may end later by the time that 256 KiB take to read.

**Wrong guesses.** A stop interrupts `epoll_wait`, so the wait was repeated after that. Then the socket's watcher was told to look, in case the other thread had taken its event. The first case failed in every run of both. For the second, we took the rest of the answers to be still on their way, until a trace showed the gateway gone.
