# A guest's `close` sometimes never returns, if another thread waits for a ledger's task

Rank: 2. Status: open. Tests: `cases.clients.guest_close_hangs_beside_waiting_thread`.

**Found** by a model testing fixes of the clients, in 1 close of 250 to 1,000. Its timeout did not end it.

**Cause.** The waiting caller and the background thread were both in epoll. The stop's one wake-up went to the caller, and `close` joined the other. A rank's timers would have woken it, but an idle guest has none.

**Tried.** In `Loop::turn`, a caller that returns from epoll to a stopped loop can pass the wake-up on. The case then passed 5 of 5 runs, with about 7,300 closes. That change came too late to be taken.
