# On crowded processors, unsafe blocks waited over 45 s for their rewrite, and a second fault took them

Rank: 2. Status: fixed. Tests: `sim.LastingQueue.DoesNotPutOffTheRewriteOfAnUnsafeBlock`, `sim.LastingQueue.PutsItOffForHalfAMinuteAtMostIfKeepersAreSilent`, `cases.coding.two_busy_nodes_stop_repair_of_blocks`.

**Found by** that case, after [repair](../repair.md) was changed. It failed once, with its 200 processes on four cores beside other cases and simulations.

**Cause.** While a rank saw a queue, its rewrites got one second in 128, whatever their blocks lacked.

**Fix.** An unsafe block waits for no turn. If its keepers are only silent, it keeps to the budget until they have been so for 60 s. [The second reading](../repair.md#a-second-reading) says why, and [bug 4220](4220-unsafe-blocks-take-down-survivors.md) is the price.
[Since then](../return-storms.md) it gives way to a queue only while another range of its crew is being repaired.
