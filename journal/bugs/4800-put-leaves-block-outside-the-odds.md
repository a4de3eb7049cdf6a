# Six acknowledged blocks were lost when 5% of 2,000 nodes were killed

Rank: 1. Status: fixed. Tests: `sim.ThinStripe.*`, `cases.coding.five_percent_take_blocks_of_silent_keepers`, `kademlia.Levels.OfSixteenPlusNineOn2000Nodes`.

**Found by** the run of 16,000 ranks, where `status` said `LOST`. The manual gives such a loss odds of 1 in 8,100, and promise 5 rules it out.

**Cause.** A put or a rewrite was committed once two crashes could not lose its block, and the odds were left to repair. A first fix waited for slow keepers, but still committed without silent ones.
Its test of the odds also passed 23 of 25 rows, as if all blocks lacked the same two. A rewrite could so replace a good stripe by a worse one.

**Fix.** [One judge](../block-levels.md) gives a block's level. A put commits only with the full margin, or is coded again for the keepers that answered. A rewrite commits with that margin, or with more than the old stripe has. `status` says `DEGRADED` while any block lacks it.

[The first fix](../thin-stripes.md) has the evidence for the cause, which is inferred. Neither fix has run at that size.
