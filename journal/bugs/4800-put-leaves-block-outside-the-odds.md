# Six acknowledged blocks were lost when 5% of 2,000 nodes were killed

Rank: 1. Status: partly fixed. Tests: `ThinStripe.OfSilentKeepersOutlivesDeathsJustAfterTheirReturn`, which is expected to fail, `ThinStripe.IsNotAcknowledgedWhileItsSlowKeepersAnswer`, `ThinStripe.OfSilentKeepersIsRewrittenThoughTheJobIsBusy`.

**Found by** the run of 16,000 ranks, where `status` said `LOST`. The manual gives such a loss odds of 1 in 8,100, and promise 5 rules it out.

**Cause.** A put waited only 0.4 s for slow keepers once two crashes could not lose its block. Their fragments often never came, and the rewrite of such a block waited for an idle job.

**Fix.** A put waits for every keeper that answers until its block keeps the odds. A block that silent keepers have left outside them is rewritten at the pace of an unsafe one.

**Left.** If three or more keepers of a crew are silent during a put or a rewrite, the block is still committed without them. Its rewrite is due 20 s later, and each change of its primary begins that wait again.
If 5% of the nodes die meanwhile, it may be lost, though those keepers are back. Promise 1 still holds. The cure is to fail such a scatter and code the block for the keepers that answer. That needs a run at size, as it could send many blocks to whole copies in an overload.

[The journal](../thin-stripes.md) has the evidence. The fix has not run at that size.
