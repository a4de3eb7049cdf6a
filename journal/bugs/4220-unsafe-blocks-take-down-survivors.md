# On nearly full uplinks, the rewrites of unsafe blocks leave the survivors none of their calls

Rank: 2. Status: fixed. Tests: `cases.overload.unsafe_blocks_take_down_survivors`, `flow.BackgroundTurns.GoToBlocksInDangerWhileTheirCrewRepairsNoOther`.

**Found by** a model testing repair. It is the price of the fix of [bug 4043](4043-lasting-queue-keeps-blocks-unsafe.md).

**How it showed.** One of three chassis is cut off for 80 s, and the load keeps each uplink over 80% full. The others' calls stalled for 44 s, and in the worst 5 s none was served. No answer was wrong.
Before [the budget](../repair.md) the case failed too, but mostly after the return: 19,000 calls failed, against 28,000 now. One run each.

**Cause.** Every block is unsafe, and after 60 s of silence all primaries rewrite at once. Once an uplink overflows, TCP's repeats keep it full. A chassis that is killed should do the same at once; that was not run.

**Fix.** Unsafe blocks keep to the budget while another range of their crew is being repaired, and take the turns that nobody uses. See [return-storms.md](../return-storms.md).
All calls are served while the cut lasts. Blocks that two more crashes could lose still keep to no budget.
