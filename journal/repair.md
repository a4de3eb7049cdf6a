# Repair does the least, and background work has one budget

Replaces the rule of two missing keepers in [coding.md](coding.md#what-a-repair-moves), and the rests of rewrites in [paced-returns.md](paced-returns.md).
Real runs had four cores of a very crowded machine, and each figure is one run. Old and new were not timed alternately. "Before" is from [the scoreboard](scoreboard.md) unless stated.

## The problem

1. A block that lacked two keepers was rewritten whole, and again when they were back ([bug 3764](bugs/3764-lost-chassis-moves-all-blocks.md)).
2. Yet repair began so late, and rested so much, that a rolling loss took most blocks ([bug 3765](bugs/3765-rolling-loss-takes-coded-blocks.md)).
3. A chassis's return left the others none of their calls ([bug 2113](bugs/2113-returning-chassis-takes-down-survivors.md)).

[The architecture](../docs/contributing/architecture/repair.md) has the rules as built.

| Bytes sent over bytes lost | Before | Now | Target |
|---|---|---|---|
| A chassis of 32 nodes | 13.4 | 0.03 | 7 |
| With its restart | 26.4 | 6.6 | 10 |
| 5% of 2,000 nodes, simulated | 11.3 | 4.2 | 4.5 |
| A cabinet of 256 of 2,000, simulated | 13.2 | 13.2 | 7: **missed** |

## Rewriting later, or only the missing rows

Both are built, as they serve different moments.

**Later.** A block is left alone while it survives two nodes or a domain, and the job's odds would stay under 1 in 1,000 if every crew were like it. That alone gives the first and third rows.
The price is margin: after a chassis, a block of 12+4 has two spare rows until the restart, where a rewrite gave it four. That is all that promise 1 asks for, and no more.
Losses in two domains are two faults, and suggest a third. So a block that they leave with no row beyond the promise is still rewritten.

**Only the missing rows.** Earlier plans refused this, as "heads would have to change". They need not. The rewrite makes a new stripe as before, and gives each keeper the row that it had.
The keeper finds the same checksum under the old name, and shares those bytes. So every rule of [coding.md](coding.md#why-nothing-is-lost) stands, and the change is 40 lines.
The gather remains, so a chassis costs 6.6 times its bytes, where a whole rewrite costs 13.

It needs a node for each missing row, and a crew has none until a restart. Two ways round that were weighed on paper only.

| Option | Why not |
|---|---|
| A second row on a keeper | If each block doubles other keepers, then some block has doubled those that die next, and the crew's odds gain nothing. If all double the same ones, those need twice the memory |
| Rows outside the crew | The same choice: more sets of nodes, or a few full ones. And leaving, sweeps and polls all rest on the crew |

*Calculated* for 80 crews of 16+9 on 2,000 nodes, as means of 300 draws. Odds are those of losing any key, small ones too, to a further 5% once repair has ended. With 0 to 3 keepers missing from every crew they are 1 in 8,200, 5,300, 1,360 and 210, so the rule comes to three.

| Lost | Rewrite from so many missing | Sent over lost | If only rows were sent | Odds: mean; worst draw |
|---|---|---|---|---|
| 5% | 2, as before | 12.1 | 5.3 | 6,900; 6,400 |
| | **3** | **4.4** | 1.9 | 3,500; 2,700 |
| | 4 | 1.2 | 0.6 | 1,400; 1,001 |
| Four of 32 chassis, each crew in 25 random ones | 2 | 13.5 | 6.0 | 8,500; 8,200 |
| | **3** | **11.2** | 5.0 | 4,500; 3,200 |
| | 4 | 4.9 | 2.2 | **430; 330** |

So **the cabinet's target is missed**: it takes 3.2 keepers from the mean crew, and a rule that sends under 7 times breaks the odds. In the simulated job the real layout has every block rewritten.
On 2,500 nodes, taken as 100 crews of 16+9, four of 39 chassis cost 9.3 times and leave odds of 1 in 2,400 (worst draw 1,900). The rule holds the odds at any size, as it is applied to each block with the job's own figures. It assumes that small values have their copies back.
`holdfast sim --scale` now waits for those odds, and reports them as `chance_of_loss_afterwards`.

## The rolling loss

Five of 16 nodes on 100 Mbit/s lose power. The code is 12+4, so every block must be rewritten before the fifth death.

Two things changed. Keepers that fall silent more than a second apart are not awaited, so repair begins at the second death. And a block that two more crashes could lose keeps to no pace. It used to rest for 24 times its own length, as its own traffic looked like a queue.

| Seconds between deaths | Blocks lost, before | Now |
|---|---|---|
| 3 | 66% | 43%, on an earlier form: **missed** |
| 5 | Not run | 8% |
| 6 | Not run | 0.7% |
| 7, 10 | Not run | None |

The arithmetic: 525 MB of blocks are gathered, and scattered as 10+4 or 9+4, which is about 1,200 MB. A link carries 11.9 MB/s.

| Repair begins at | The living links carry until the fifth death | Share needed |
|---|---|---|
| The first death | 1,880 MB | 64% |
| The second | 1,340 MB | 90% |
| The third, as before | 840 MB | Impossible |

That assumes even work. But a primary that inherits a range has 66 MB to rewrite. It sends 90 MB of its own fragments and 37 MB for the others' gathers, which takes 10.7 s of the 8.7 that the second death leaves.
So with primaries doing the work, 3 s is impossible from the second death, and about 3.7 s is the bound. We reach 7.
One reason is that a range gathers and scatters in turn, one block at a time. Beginning at the first death would rewrite the whole store for every node that pauses.
A fifth parity row would outlive this case with no repair, for 9% more memory, and fail at six deaths. Neither was tried.

## The return

We counted each rank's messages by type, second by second. The uplinks are 76 to 85% full before any fault. Once they overflow, TCP resends 4,000 segments a second, and that keeps them full. So the peak must be avoided.

| Each row adds to those above | Served in the worst 5 s | What the counts then showed |
|---|---|---|
| Before, with uploads and short freezes | 0 | Stalls of 43 s |
| Inventories, copies and rewrites take turns, a 32nd of the ranks at least | 0 | Up to 11,000 queries of needs a second. Every late probe asks 160 of them, again in each view |
| Polls and link checks too; a 128th for rewrites; suspended keepers back off | 1%, 1% | Half the messages, and stalls of 16 s |
| *Only to measure:* no link checks, rewrites or signs of presence at all, and copies with no ramp | Not noted; 26% in one fixed 5 s | **Copies** fill the uplinks 4 s before the return |
| Copies for many lost ranks ramp up as rewrites do; a rank that was cut off checks its links slowly | 51% | 2,400 packets of link probes a second, for losses that the cut explains |
| Those losses are forgotten; copies and rewrites yield at 50 ms, not 100 | 95% | |
| As built, with the path's own delay taken off | **87%, 77%, 98%** | One run of three misses the 80% |

The plan was tokens from a crew's first rank. Turns by the clock need no giver, no lease and no message, and they reach inventories and polls, which tokens would cost more than.

### Wrong guesses

- I expected inventories to be the flood. They were under a twentieth of the messages, and the polls for disputes were over half.
- One wheel for all work let every rank begin a rewrite in each 16 s, which is more than an uplink carries.
- Round trips alone did not show busy processors, so rewrites no longer yielded there. The rank's own lateness now counts too.
- With all copies in the budget, a single lost rank's copy waited 0.8 s in a job of 96. And a slow holder made the very queue that put off its replacement. Copies for up to two nodes now skip it.

## What is left

- Rewrites do not stand in the node's line, and the pages of a copy that has begun keep to their own window. A copy's floor of 30 s a table, and its random start, remain.
- Under a queue that never ends, a job of 128 ranks or more rewrites on a 128th of its ranks, where it did on a 25th.
- A suspended keeper that says it is out of turn counts as present for 20 s, not 4. If it dies then, repair is that much later.
- Critical rewrites keep to no pace.
- A block that one fault has left at the promise's floor stays there until a restart or an overwrite.
- Four simulated tests pass or fail by their seed, and now fail ([bug 4040](bugs/4040-four-tests-pass-by-their-seed.md)).

## A second reading

A model testing repair changed two rules. Each real figure is one run, on crowded cores.

**Unsafe blocks wait for no turn** ([bug 4043](bugs/4043-lasting-queue-keeps-blocks-unsafe.md)). On nearly full uplinks that conflicts with the return of a chassis, as one of three leaves every block unsafe.

| Unsafe blocks leave the budget | Cut | Others' calls served in the worst 5 s |
|---|---|---|
| Always | 34 s | 0%, on the most crowded cores |
| **At once if keepers are dead; after 60 s if they are silent** | 34 s | 91% |
| The same | 80 s | 0%: [bug 4220](bugs/4220-unsafe-blocks-take-down-survivors.md) |

Data comes before calls, so the second stands. Giving unsafe blocks the turns of messages was not run: half a second in 16 would still take minutes over a range's blocks.

**A freeze makes no block critical** in its first second ([bug 4042](bugs/4042-storm-of-suspensions-rewrites-blocks.md)).

No fault was found in these:

- Shared rows, by reading. `mends` names the key's committed stripe. That is of another value only if the key has been written, and then the rewrite's version is refused. So safety does not rest on the checksum.
- The odds for 0 to 3 missing keepers, calculated afresh: 1 in 8,181, 5,264, 1,360 and 210. The manual still said that deaths do not add up, and now says how far they do.
- A suspended keeper that counts as present, by reading. It counts for no acknowledgement and no status. A kill ends that at once, so only a loss of power delays repair.
- `holdfast chaos` on 16 nodes, through a chassis's restart and then the loss of another and two more nodes; and in 64 MiB a rank, with 390 MB, through two chassis in turn. With 490 MB the audit read no key, before this work too: the survivors are probably too full for its counters.

Seed 3000000000001322 failed before this work too. Its primary has no memory at all, and gave up each cut, as the cut held a tail. A real saver then asks for patience, which the trial never did. Now it does.

## The return was not cured

The case with three chassis failed in the first whole test run after all of the above, with 7% served. [return-storms.md](return-storms.md) has the causes, and the rule that replaced the first one of the second reading.
