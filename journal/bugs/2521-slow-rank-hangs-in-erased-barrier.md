# With no failure, a rank hangs in a barrier that the others have passed and erased

Rank: 2. Status: fixed. Tests: `cases.coordination.slow_rank_hangs_in_erased_barrier`.

**Found by** a model testing the clients and connectors.

**How it showed.** Eight ranks passed one barrier in each cycle, and rank 0 then erased the cycle's prefix. After 38 to 2,400 cycles a rank that was in the others' list got no answer until its timeout, and the others waited for it in the next barrier
(5 of 5 runs, one of them with no pinning or `nice`, and no change of view; 0 in 6,000 cycles that erased the cycle before).

**Cause.** The fix of bug 2338 looks for the rank's own mark only after a change of view (`marked_in_ == epoch` in `Barrier::check_not_erased`). A rank that loses its processor for a few milliseconds
between its add and its wait misses the attendance with no such change. `look` then reads a counter that lacks the rank's own mark, and does not notice.

**Fix.** A waiting rank also looks for its mark after 1 s, and then at doubling intervals of up to 16 s. One look would not do, as nothing says when a wait has reached its primary.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

**Cost.** Those gets, which go to one key for each 20 ranks.
