# A fill that ends just after leavers were restarted makes a list below the floor

Rank: 3. Status: open. Tests: `sim.Search.AFillThatEndsAsLeaversAreRestartedKeepsTheFloor`.

**Found by** a model that checked [eased tests](../eased-tests.md), in the simulator only.

**How it shows.** The check `floor` objects in 2 of 2,000 seeds with coded blocks: 10^15 + 560 and 2×10^15 + 945. A run ends there, so it says nothing of later answers.

**Cause**, traced in the first seed. Most ranks have left, so a range rightly serves with one holder and one filler. View 20 restarts two of the leavers, so three nodes stay again.
View 21 promotes the filler, which puts the same two members in another order. The check demands the floor of every list that changes.

It may be a false alarm, as no member is added or dropped. Whether the range serves on two nodes in those views was not established.

**Tried.** The check allowed a list that is only reordered, if it meets the view's own floor. The seed still failed, as that floor is three nodes throughout: leavers lower it only inside `View::meets_floor`. The check is unchanged.
