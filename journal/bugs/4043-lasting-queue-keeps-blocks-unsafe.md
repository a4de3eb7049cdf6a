# On crowded processors, unsafe blocks waited over 45 s for their rewrite, and a second fault took them

Rank: 2. Status: open. Tests: `cases.coding.two_busy_nodes_stop_repair_of_blocks`.

**Found by** that case, after [repair](../repair.md) was changed. It failed once, with its 200 processes on four cores beside other cases and simulations. With less beside it, the job was safe in 11 s.
The case has [failed under such crowding](../short-freezes.md) before, so the change may not be the cause.

**Cause**, read. While a rank sees a queue, its rewrites get one second in 128.

**To try.** Let a block that has been unsafe for 8 s take the turns of messages, which come every 16 s. Then run the return of a chassis again.
