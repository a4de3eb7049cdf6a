# Six acknowledged blocks were lost when 5% of 2,000 nodes were killed

Rank: 1. Status: fixed. Tests: `ThinStripe.IsNotAcknowledgedWhileItsSlowKeepersAnswer`, `ThinStripe.OfSilentKeepersIsRewrittenThoughTheJobIsBusy`.

**Found by** the run of 16,000 ranks, where `status` said `LOST`. The manual gives such a loss odds of 1 in 8,100, and promise 5 rules it out.

**Cause.** A put waited only 0.4 s for slow keepers once two crashes could not lose its block. Their fragments often never came, and the rewrite of such a block waited for an idle job.

**Fix.** A put waits for every keeper that answers until its block keeps the odds. A block that silent keepers have left outside them is rewritten like an unsafe one.

[The journal](../thin-stripes.md) has the evidence. The fix has not run at that size.
