# A fill that ends just after leavers were restarted makes a list below the floor

Rank: 3. Status: fixed. Tests: `membership.View.AFillThatWasPlannedBeforeALeaverRestartedDoesNotEndBelowTheFloor`, `sim.Search.AFillThatEndsAsLeaversAreRestartedKeepsTheFloor`.

**Found by** a model that checked [eased tests](../eased-tests.md), in the simulator only.

**How it shows.** The check `floor` objects in 2 of 2,000 seeds with coded blocks: 10^15 + 560 and 2×10^15 + 945. A run ends there, so it says nothing of later answers.

**Cause**, traced in the first seed. Most ranks have left, so a range rightly serves with one holder and one filler. View 20 restarts two of the leavers, so three nodes stay again.
View 21 promotes the filler, which puts the same two members in another order. The check demands the floor of every list that changes.

It was taken for a false alarm, as no member is added or dropped. But the end of a fill also lets the reserves go. In seed 10^15 + 398 the check `kept copies` objected to that:
two running reserves were let go from a list of two nodes, a view after a restart had raised the floor.

**Tried.** The check allowed a list that is only reordered, if it meets the view's own floor. The seed still failed, as that floor is three nodes throughout: leavers lower it only inside `View::meets_floor`. The check is unchanged.

**Fix.** A restart that changes what the ranks that stay span begins a new generation in each filling range that is then below the floor. The promotion that was under way lapses, and the primary plans again with the restarted rank.
No check was changed.

**Cost.** Those fills begin again, from the rows that they have. If no other rank can take a copy, the new plan is the old one.

**Test.** The view's test fails before and passes after. The first two seeds had stopped showing the bug before the fix, and the third showed it once other fixes had changed its course.
