# A node with a narrow or distant link slowed the whole job, and was never suspended

Rank: 2. Status: fixed. Tests: `sim.Kinds/Stragglers.AreOutWithinFiveSecondsAndUntilTheyAreMended`. The scoreboard's `slow-link`, `lossy-link`, `slow-node` and `stutter` measure it on real processes.

**Found by** a model testing the store under load.

**How it showed.** With one link at a tenth of the rate, a checkpoint of 10 s was not done in 30. With 30 ms of delay on one node, a quarter of the others' puts failed.

**Cause.** The only test of a rate was a probe of 1.2 MB in 750 ms, and nothing tested delay.

**Fix.** [slow-nodes.md](../slow-nodes.md).

The 2 to 11 of 168 puts that still failed beside the distant node were measured on crowded cores. None fails on idle ones. The cause was not traced.
