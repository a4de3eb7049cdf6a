# On nearly full uplinks, the rewrites of unsafe blocks leave the survivors none of their calls

Rank: 2. Status: open. Tests: `cases.overload.unsafe_blocks_take_down_survivors`.

**Found by** a model testing repair. It is the price of the fix of [bug 4043](4043-lasting-queue-keeps-blocks-unsafe.md).

**How it showed.** One of three chassis is cut off for 80 s, and the load keeps each uplink over 80% full. The others' calls stalled for 44 s, and in the worst 5 s none was served. No answer was wrong.
Before [the budget](../repair.md) the case failed too, but mostly after the return: 19,000 calls failed, against 28,000 now. One run each.

**Cause.** Every block is unsafe, and after 60 s of silence all primaries rewrite at once. Once an uplink overflows, TCP's repeats keep it full. A chassis that is killed should do the same at once; that was not run.

**To try.** A budget that passes unused turns to the ranks that have work. Turns by the clock cannot: a share that these uplinks bear starves a lone range, and a share that does not is a storm when all ranges have work.
