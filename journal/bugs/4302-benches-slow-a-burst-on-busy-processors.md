# With benches a burst on busy processors is slower, and more of its calls pass 2 s

Rank: 2. Status: open. Tests: `cases.overload.burst_beside_repair_starves_blocks`.

**Found by** the scoreboard, with 240 ranks on two cores. [The journal](../benches.md#bursts-on-busy-processors) has the figures and three guesses.
The longest call passed 2 s in 4 of 10 runs with benches, by up to 2.7 s, and in 1 of 10 without them, by 0.09 s.

**Cause.** Not known. The case is that of [bug 2112](2112-burst-beside-repair-starves-blocks.md), which has the same load and fails on such a call.
