# `launch` kills two returned holders while the third is still being copied, so one crash loses the range

Rank: 1. Status: fixed. Tests: `cases.launching.two_returned_holders_are_killed`, `batch.Dispatch.AMoveEndsNoRankOfARunningStore`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** Two of a range's three holders were cut off for longer than `--lost-after`, and the third had a link of 10 Mbit/s. They returned, and their ranks were killed.
The third lost power 5 s later, and keys stayed unavailable, in 3 of 3 runs and 0 of 2 controls, and at 1a94ae0c too. The promise: a returned node's old ranks are killed once their copies are not needed.

**Cause.** `dispatch.cpp` evicted a silent node as soon as its slot moved, if one copy of everything was up.
That path asked neither for `is_repaired`, as `may_evict` does, nor for the rule of bug 3120.

**Fix.** That path is gone. While the node is silent, only `View::admission_of` decides whether a spare's rank may replace an old one, and the node is evicted once all are replaced.
If it returns first, `may_evict` decides, as it did for nodes that were spared.

**Not chosen, by reading.** Asking `is_repaired` at the move too would keep a second rule, and the remainder of [bug 2945](2945-eviction-comes-after-spare-gave-up.md).
It would also never kill the ranks of a node whose slot moved during repair.

**Cost.** Old ranks that return before their successors have joined run on until they have caught up. If the job closes meanwhile, the launch fails for want of the successor.
The supervisor no longer surveys the job in each round while a rank is silent.

**Test.** The case fails before and passes after. `Dispatch.AMoveEndsNoRankOfARunningStore` replaces the unit test that demanded the old path.
