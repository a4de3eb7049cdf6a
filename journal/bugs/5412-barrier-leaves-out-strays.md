# A barrier left out live thin ranks whose node's storers had died or paused

Rank: 3. Status: fixed. Tests: `cases.thin.barrier_leaves_out_thin_ranks_of_failed_storers`.

**Found by** a model reading the manual, which admitted it.

**How it showed.** Three thin ranks were on their way to another node, and the barrier opened without them.

**Cause.** A thin rank counts as down with its node's storers. `close` and tasks gave it a grace, and barriers none.

**Fix.** A rank that decides a barrier waits for such thin ranks: 3 s after deaths and 10 s after a silence, from when it first sees that failure. [The journal](../thin-ranks-as-full-ranks.md) has the options.

**Test.** The case fails at f119590d, and passes with the fix.

**Cost.** The first barrier after a whole node has failed takes that much longer, in a job with thin ranks.

**No fix exists for a rank that takes longer.** Until it reaches a storer, the job gets the same messages from it as from one that died with its node: none. A barrier must open without the dead, so any finite wait leaves out some live rank.
A silent storer is left out for the same reason, and the barrier's list says so. That its calls may fail meanwhile is [bug 5422](5422-calls-fail-while-all-storers-of-node-pause.md).
