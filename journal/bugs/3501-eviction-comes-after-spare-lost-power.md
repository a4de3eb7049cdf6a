# `launch` kills a returned rank though its spare has lost power

Rank: 2. Status: fixed. Test: `cases.launching.eviction_comes_after_spare_lost_power`.

**Found by** a model testing the fixes of evictions, leaving and draining.

**How it showed.** A node was cut off, and its rank moved to the only spare, which lost power before it had called `open`. The node then returned, and its healthy rank was killed.
No process did that rank's work, and a job that was left to end exited with 0. That was so in 3 of 3 runs and 0 of 1 control, and at 1a94ae0c too.
The promise: the ranks of a lost node restart on a spare. It is what remains of [bug 2945](2945-eviction-comes-after-spare-gave-up.md).

**Cause** (read, not proved by a fix). `has_a_successor_ended` looks only for an exit code, which a lost spare never writes.
`Slot::is_lost` would not do either: it is cleared once the old rank is up, and `launch` says that the spare "is back".

**Fix.** Old ranks are killed only while the node of their successors answers.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** If that node only seems silent, the eviction waits for it.
