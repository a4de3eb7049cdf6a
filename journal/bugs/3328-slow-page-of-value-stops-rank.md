# While a small put waits for a page of its value, the whole rank stands still

Rank: 2. Status: open. Tests: `cases.calls.slow_page_of_value_stops_rank`.

**Found by** a model testing the clients in C and C++.

**How it showed.** A thread gave `holdfast_put_many` a value of 5 KB whose first page was held back by userfaultfd, in place of a mapped file on a stalled file system. Another thread's get of another key had not returned after 12 s (4 of 4 runs; 1 of 1 at 1a94ae0c; 0 of 1 with `holdfast_put`).

**Promise.** holdfast.h: every function returns within 2 s, and threads may share every handle.

**Cause.** `Loop::submit` copies a batch's first calls with the rank's lock held, unless `is_slow_to_copy` finds them large. With `retry_for`, every single put takes that path too (read).

**Rank.** It was filed as 3, but all calls of the rank hang.

**Written, and not run:** the patch `program-cannot-hold-lock`. [Its entry](../weak-ranks.md) has the design.
