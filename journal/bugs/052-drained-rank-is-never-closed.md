# A drained program's calls did not end `Closed`

Rank: 3. Status: fixed. Tests: `cases.leaving.drained_rank_is_never_closed`, `sim.Drain.ThoseThatRaceLeaveEveryRangeItsCopies`.

**Found by** a model checking histories.

**How it showed.** 10 s after a drain the rank's puts still succeeded, while the others took its work over.

**Cause.** Only the program's own `leave` stopped its calls.

**Fix.** Once a drained rank has handed over, a view releases it, and it is then out like a replaced one: its calls end `Closed`, and its
guests move on. The case failed before and passes now.
