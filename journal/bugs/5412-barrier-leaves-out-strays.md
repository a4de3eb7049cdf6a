# A barrier left out live thin ranks whose node's storers had died or paused

Rank: 3. Status: fixed. Tests: `cases.thin.barrier_leaves_out_thin_ranks_of_failed_storers`.

**Found by** a model reading the manual, which admitted it.

**How it showed.** Three thin ranks were on their way to another node, and the barrier opened without them.

**Cause.** A thin rank counts as down with its node's storers. `close` and tasks gave it a grace, and barriers none.

**Fix.** A rank that decides a barrier waits for such thin ranks: 3 s after deaths and 10 s after a silence, from when it first sees that failure. [The journal](../thin-ranks-as-full-ranks.md) has the options.

**Test.** The case fails at f119590d, and passes with the fix.

**Cost.** The first barrier after a whole node has failed takes that much longer, in a job with thin ranks.

**Limit.** A rank that takes longer cannot be told from one that died with its node. While its storers are paused, its calls without `retry_for` may fail.
