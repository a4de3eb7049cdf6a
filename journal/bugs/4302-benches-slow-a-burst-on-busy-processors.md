# With benches a burst on busy processors is slower, and more of its calls pass 2 s

Rank: 2. Status: open. Tests: `cases.overload.burst_beside_repair_starves_blocks`.

**Found by** the scoreboard, with 240 ranks on two cores. [The journal](../benches.md#bursts-on-busy-processors) has the figures and three guesses.
The longest call passed 2 s in 4 of 10 runs with benches, by up to 2.7 s, and in 1 of 10 without them, by 0.09 s.

**Measured again,** with [both builds at the same moment](../benches.md#builds-at-the-same-moment), a burst takes 3 to 6% longer, and not a fifth. The machine's speed had changed between runs.

**Cause.** Benches go on in an overload, and their timers and messages add a few percent to the turns. No one kind has 2%.
Calls of up to 4.6 s also come without benches. They are a queue's, and probably those of [bug 115](115-calls-late-on-a-crowded-core.md), which was not traced.

**Open,** for those few percent and those calls. The case is that of [bug 2112](2112-burst-beside-repair-starves-blocks.md), which has the same load and fails on such a call.
