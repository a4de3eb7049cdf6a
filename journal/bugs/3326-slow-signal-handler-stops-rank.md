# A rank serves nobody while a signal handler runs on a thread that was in a wait

Rank: 2. Status: open. Tests: `cases.processes.slow_signal_handler_stops_rank`.

**Found by** a model testing the clients in C and C++.

**How it showed.** Five ranks were in `holdfast_wait`, and each got a signal whose handler took 10 s and made no call. None of 20 gets from their other threads was answered (3 of 3 runs; 1 of 1 at 1a94ae0c). If the main thread was outside the library, all 495 were. A warning signal goes to all ranks at once, so a handler that writes a restart file can stop the whole store. Python runs its handlers outside the loop.

**Promise.** docs/startup.md: a rank has a thread of its own, which takes no signals. The manual does not say that a handler pauses the rank.

**Cause.** A caller drives the loop from `Loop::turn`, with the program's signals unblocked, and the handler runs on top of that. The background thread stays parked for as long as `callers_` is above 0 (`Loop::park`), and other callers follow `leader_`. Nothing notices a leader that does not come back.

**Considered, not built.** Blocking signals for the length of a call would hold them back for up to 2 s, or send them to other threads, in every program. A watchdog that takes the loop from a late leader does not help if the handler came while that held the rank's lock.

**Rank.** It was filed as 3, but one warning signal can stop the whole store.

[Another design](../weak-ranks.md#4-the-ranks-lock) joins the two. It has not been written.
