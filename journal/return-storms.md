# What was left of the return's storm, and repair on full uplinks

This follows [repair.md](repair.md), and closes bugs [2113](bugs/2113-returning-chassis-takes-down-survivors.md) and [4220](bugs/4220-unsafe-blocks-take-down-survivors.md).
The job has 165 ranks in three chassis, whose uplinks carry 6,000 packets a second. Its calls and heartbeats alone take about 4,600.
A build that was not kept counted each second's packets between chassis by type, and each copy, rewrite and paced return. We also read the uplinks' queues.
All runs had four cores that compilers or simulations kept over 90% busy for most of the time. Old and new were not timed alternately.

## What filled the links

| When | What the counts showed | Cause |
|---|---|---|
| 4 to 6 s after the return | 15 and 17 of the 55 ranks were back, and the others 10 s later. In those seconds the queue was at its limit of 1,800 packets, and TCP resent 2,700 to 3,600 segments a second | Only a dial that was *answered* within 0.5 s could show a queue. In the longest queues none is, so those ranks took the way for a free network. The others then dialed them, with no pacing |
| When the last two nodes' ranks were about to return | 169 and 214 copies began within 2 s, where the budget had let 2 to 5 | Copies skipped the budget if at most two nodes were out. That is also so at the end of any return or mass restart, when most ranges lack a copy |
| From 60 s into a cut | 2,500 to 5,500 packets of pieces a second. 17 to 59% of calls were served, and after the return none | All 110 primaries rewrote unsafe blocks at once. A window does not go below one piece, so no window could help |

A run with a cut of 80 s, in which only the first was left, served 7% in its worst 5 s, as the failure of bug 2113 did. None of our runs suspended a healthy node, so the cause of that failure is inferred from its timing.
The second did no harm in this job, whose tables are tiny. It grows with the job and its data.

## The rules

1. A dial that is lost while round trips are slow paces the return too.
2. A missing copy skips the budget only while the job lacks no more copies than two nodes hold. Copies that only move a range home ramp up like all others.
3. An unsafe block keeps to the budget, but a queue narrows that only while its rank, as a keeper, has had a fragment of another range's rewrite within 4 s.
   So a lone range never waits for a turn, and every crew keeps repairing in any queue, with pauses of 4 to 12 s. That needs no message.
4. After a rewrite a range rests for 32 times the queue beyond 0.1 s, unless its next block is critical.

| Cut of 80 s; each row adds to those above | Served while the cut lasts, worst 2 s | In the worst 5 s after it |
|---|---|---|
| Before | 17% | 0% |
| Rules 2 and 3, giving way at 100 ms | 100% | 7% |
| Rule 1 | 100% of the last 8 s | 24% |
| Rule 4, and giving way at 50 ms as other blocks do | 100% of the last 8 s | 89% |
| As built | Not noted | 83%, 74%, 97% |

With the cut of 34 s, three runs before the change served 47%, 88% and 100%, and one with the first form of rules 2 and 3 served 83%. As built they served 100%, 100% and 98%.

**Cost.** An unsafe block's rewrite begins up to 8 s later in a job of 200 ranks or more, and 0.5 s in one of 48. To make up for that, silent keepers leave it in doubt for 45 s, not 60.
In a queue that lasts, a crew rewrites about one range at a time, and the copies after a mass return take up to the 128 s of the budget's round.

The scoreboard's `sim-storm-blocks` repairs 334 MB, where it did 358 (one seed).

### Wrong guesses

- We expected busy processors to bring the failure out. With a busy loop on each core the case served 100%, its best run. A longer cut did it.
- We expected the bug to be bulk bytes ahead of small ones. Pieces within the budget keep a queue at which all calls are served. It is the returns and their dials on top that overflow it.

### Weighed, and not built

| Option for unsafe blocks | Why not |
|---|---|
| Give way only to the queue beyond its recent least | A peak that comes and goes, as behind a stuttering follower, closes the budget for good |
| A rest in proportion to each rewrite's length, with no budget | These uplinks need a 64th or less, which starves a lone range |
| A priority bit on small messages' packets | It helps only on switches that are set up for it |

## What is left

- **Critical rewrites keep to no budget,** and neither do urgent copies. A fault that leaves every block with one spare row can still fill such uplinks. That was not run. Data comes before calls there.
- Ranks whose paced return runs out after 12 to 25 s come back with links still to be opened, which cost up to 29% of the calls for 2 s.
- After a long cut the first 5 s can still lose a quarter of the calls. Rewrites that are under way then meet the blocks that the chassis's own callers have kept repeating. Their shares were not counted apart.
- Probes of speed are 300 to 4,000 messages a second between these chassis, with or without a fault, and keep to no budget.
- Pacing has gained three constants, and lost none.

## The targets for noise and repair

Rows that name another entry were measured there, before these rules, and not again.

| Measure | Target | Result |
|---|---|---|
| Freezes on 48 nodes: extra traffic; blocks rewritten | 0.5 GB; none | Met: 8 to 86 MB. All repair was under 3 MB, and blocks were not counted apart ([short-freezes.md](short-freezes.md)) |
| Sent over lost: a chassis; with its restart | 7; 10 | Met: 0.03; 6.6 ([repair.md](repair.md)) |
| The same for 5% of 2,000 nodes | 4.5 | Met: 4.2, simulated |
| The same for a cabinet of 256 | 7 | **Missed:** 13.2, simulated. It takes 3.2 keepers from the mean crew, and the one rule that sends under 7 times leaves odds of 1 in 430. Sending only rows would cost 5, but needs nodes that a crew lacks ([repair.md](repair.md#rewriting-later-or-only-the-missing-rows)) |
| Five of 16 nodes lose power, 3 s apart | None lost | **Missed.** A primary's link needs 10.7 s of the 8.7 that there are, so the bound is 3.7 s ([repair.md](repair.md#the-rolling-loss)). With these rules 7 s lost nothing, and 6 s lost 3 of 420 blocks, in one run each |
| Survivors' calls in the worst 5 s of a return | 80% | Met after a cut of 34 s: 100%, 100%, 98%. After one of 80 s, with repair under way, one run of three **missed** it: 83%, 74%, 97% |
| Seeds of overload alone that suspend a healthy rank | None of 20,000 | **Missed:** 1 of 11,000 at the last search, where all links had slowed at once ([bug 116](bugs/116-overload-suspends-or-leaves-unknown.md)) |

## The other bugs of overload

Nothing was changed for these. The simulated tests ran with the rules above. The cases ran on busy cores, and before those rules unless stated.

| Bug | Now |
|---|---|
| 114 | `overload_delays_calls` still fails. The other case was not run |
| 115 | Three of its four cases passed, once each. Batches, queues and large values still wait for the lock, so the marks stay |
| 1060, 1541, 2211, 3061 | Their simulated tests still fail |
| 1603, 2117 | Their cases passed twice and once. The causes that their files name remain, so the marks stay |
| 2112 | Not judged: its cores had no time to spare |
| 1953, 2114 | Their case passed once before these rules. With them it passed once and failed once, by a repeated *get* that waited 43 s. The weak node's puts took 13 s at most |
| 425, 1291, 1852, 3560 | The last three were fixed before. Of 425, the deaths that its file lists are left |

## A second reading

A model testing repair found two faults in these rules, and one cost that the tests with a single block had hidden. The figures are simulated, one run each.

| History | With the rules above | Now |
|---|---|---|
| A domain dies while processors are busy: time until 650 blocks are safe ([bug 4540](bugs/4540-busy-processors-keep-blocks-unsafe.md)) | Over 100 s | 11 s |
| A restart in a queue: ranges of 130 that refuse writes 5 s later ([bug 4541](bugs/4541-keys-below-floor-wait-for-budget.md)) | 122 | 0 |
| A domain dies while messages take 40 ms longer: time until 1,300 blocks are safe ([bug 4542](bugs/4542-delay-keeps-blocks-unsafe.md)) | 503 s, against 7 without the delay | **Open** |

Rule 4 also slows a lone range. With both fixes, the cut of 80 s served 99% in its worst 5 s, in one run.
No history that P1 covers was found to lose data. Two runs of `holdfast chaos` on 40 ranks kept all five promises, with kills, power losses and a cut in the midst of bursts of blocks.

Two suspicions were not borne out by reading. That a copy is one of many is forgotten with the range's next generation. A rewrite that keeps failing does make its crew look busy, but only in a queue, and each range keeps its turn in 128 s.
