# A guest's `close` sometimes never returned, if another thread waited for a ledger's task

Rank: 2. Status: fixed. Tests: `cases.guests.guest_close_hangs_beside_waiting_thread`.

**Found** by a model testing fixes of the clients, in 1 close of 250 to 1,000. Its timeout did not end it.

**Cause.** The waiting caller and the background thread were both in epoll. The stop's one wake-up went to the caller, and `close` joined the other. A rank's timers would have woken it, but an idle guest has none.

**Fix.** A caller that returns from epoll to a stopped loop passes the wake-up on.

**Test.** The case fails before the fix. It is a race, so it closes for 15 s.
