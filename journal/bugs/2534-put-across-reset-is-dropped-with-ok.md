# A checkpoint's put that spans a reset discards its own step, and ends OK

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_across_reset_is_dropped_with_ok`.

**Found by** a model testing the clients and connectors.

**How it showed.** Models of one part were paused in a put of 96 MiB, while four of eight ranks were lost and reset. One to three of eight woken puts then ended OK, and `latest` gave the step before, or none
(3 of 3 runs; 0 of 2 with puts that began after the reset).

**Cause.** `make_whole` finds that the save lacks a chunk, and drops it. `finish` then takes the missing save for one that later steps have pushed out, and returns.
The lost part is this call's own, whose elements it still has. Bug 2530 is why the part's `put_array` did not notice.

**Fix.** That of bug 2530: the put stores its lost chunks again. A part that a reset takes after it was stored is lost like any other value, and its step is dropped.

**Test.** The case passes, also with `--control`.
