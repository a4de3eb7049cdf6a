# A block's put ends `Unavailable`, though it has happened

Rank: 1. Status: fixed. Tests: `cases.calls.unavailable_block_put_has_happened`.

**Found by** a model testing the core under a recorded load.

**How it showed.** In a recorded job of 32 ranks on busy cores, a scan and a `Conflict` showed a version that only a refused put could have made.
In the case, the primary crashes during a put of 200 KB, and the writer is stopped until just before its time is up. The put ends `Unavailable`, and a get returns its value.
That was so in 4 of 4 runs. Both controls passed, and so did 1a94ae0c. The manual says that after any error but `Unknown` a write did not happen and never will.
A caller that repeats the put writes twice, and the winner of a `put_if` would hear that it has not won.

**Cause**. New with 5e9ee025. On a rank that is short of processors, `CallGate::has_time` judges a repeated block by its time alone, and ignores `must_try`.
Every block that is queued to be sent again counts as repeated, as `BlockWindow::abandon` notes its digest. If that happens in its last 50 ms, `CallGate::serve` calls `Origin::on_too_late`.
That says `Unavailable` without asking whether the write was sent.

The checker of `tests/promises` caught it too, in `lossy_on_one_card` on a starved machine.

**Fix.** `must_try` is the first thing that `has_time` asks, so no rule about time applies to a call that may have been sent.

**Test.** The case passes now, also with `--control`.

**Cost.** Such a put may end `Unknown`.
