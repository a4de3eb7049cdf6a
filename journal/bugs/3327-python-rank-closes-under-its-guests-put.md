# At Python's exit, a rank closes the job under a background put of its own process's guest

Rank: 3. Status: fixed. Tests: `cases.checkpoints.python_rank_closes_under_its_guests_put`.

**Found by** a model testing the clients.

**How it showed.** A rank's program also attached, called `start_put` through that guest, and ended normally with no `close`. The put ended `Closed`, and the process exited with 1 (3 of 3 runs; 1 of 1 at 1a94ae0c; 0 of 1 through the rank's own store).

**Promise.** checkpoints.h: an exit with 0 waits for background puts.

**Cause.** Read. The finalizers run newest first, and each adds a handler by `end_at_exit` in bindings/python/exit.cpp. Those run newest first too, so the rank closes before the guest, and before `finish_all_puts`, which was added earlier still. The rank's `close` waits only for its own session's puts.

**Fix.** A rank that closes unasked first waits for the background puts of its process's guests, so the order of the handlers no longer matters.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** It also waits for those of a guest of another job.
