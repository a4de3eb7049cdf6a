# One judge of a block

## The problem

Six functions judged whether a block was safe, from four sets of rows. So `status` could know a chance of loss of 29% while its verdict ignored it.
[The first fix](thin-stripes.md) of [bug 4800](bugs/4800-put-leaves-block-outside-the-odds.md) added two special cases, and tests on real processes then lost blocks in three more ways (bugs 5000 to 5002).

## The rule

`level_of` gives critical, unsafe, thin or full, from a block's confirmed rows. The full margin is the least for which a random 5% take more than that from any crew under 1 time in 4,000. It is 8 at 2,000 nodes. From 600 to 750 nodes, four copies use up most of the manual's 1 in 1,000, and blocks get only what is left. Without that, `plan` gave 1 in 970 for 700 nodes whose blocks each lacked a keeper. Up to 40 nodes promise 1 implies it, so puts there are as they were.

| Who asks | Needs |
|---|---|
| A put, its answer and its settle; `SAFE` | Full |
| A rewrite | Full, or thin and better than the old stripe. So it cannot loop beside full keepers |
| A restore, a drain, a launcher's wait | Thin. A restore must fit the memory that its snapshot came from, and the others must not wait for a third of all blocks after 5% have died |

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| A put lacks two keepers | It waits as long again as the others took, and at least a silent keeper's patience. Then it codes the block for those that answered, with the same parity | To wait for every keeper that answers ties a crew to its second slowest link. Spare keepers beyond the crew add sets of nodes, and so worsen the odds |
| Others are late each time | Below half of the usual data rows, a put tries the earlier ones again, and a rewrite gives up | Narrowing on would end in whole copies, in the middle of an overload |
| Whose hits count | The whole crew's, at launch | With the live crew only, codes after a domain's loss would be as lean as before. But every block written meanwhile would turn thin when the domain returned |
| Rows that are confirmed late | They count once listed. Only optional rewrites wait 20 s for that | With no wait at all, each failover would rewrite safe blocks whose lists are a second away |
| A job launched in one domain | [Claims no domain](bugs/5002-status-claims-domain-of-spares.md) | To code for the domains that it has now fills the store |

## What it costs

Codes at launch are the same in all 19 shapes that I compared. From 600 to 750 nodes some have one more parity row, such as 8+8 for 9+7. After a domain's loss some have more parity, so `holdfast plan` asks for more memory in five of them. These are for 100 GB:

| Nodes, and nodes in a domain | Before | After |
|---|---|---|
| 128, 16 | 2,918 MiB | 2,942 MiB |
| 256, 32 | 1,667 | 1,879 |
| 256, 64 | 2,179 | 2,600 |
| 500, 64 | 955 | 1,055 |
| 500, 125 | 1,173 | 1,334 |
| 2,000, 64 | | The same |

A put beside two silent or slow keepers is coded twice, and takes at least 0.4 s longer than a calm one. At 2,000 nodes it then needs 1.64 times its size, against 1.56. After 5% of those nodes die, about 36% of the blocks are due for a rewrite, against 13% (calculated), and the job is `DEGRADED` until then.

## A lasting delay

[Bug 4542](bugs/4542-delay-keeps-blocks-unsafe.md) needs a rank to tell a delay from a queue of repair's making.

My first form kept the least `queue()` since repair became due. It failed in the simulator: that figure is a peak, which fades to zero between a quiet rank's round trips. The mean base fell from 65 ms to 6 ms within 4 s, and then every round trip looked like a queue.
The second takes the least of real round trips over 2 to 4 s, from a round's later answers, as those have crossed domains. Twice that is no queue, up to 0.4 s. Ranks then saw next to none. I had expected that to mend the test, but the transfers' windows have the same fault, and the bug stays open for them.

All blocks of that test are within the odds after 58 s (simulated). The old pace was not timed on this load; the bug's file has 503 s for twice as many blocks.
Copies and optional rewrites still give way to any delay.

**It may weaken the fix of [bug 4220](bugs/4220-unsafe-blocks-take-down-survivors.md).** That case needs quiet cores, and got none. It failed on both builds, in one run each:

| | Cores busy before the cut | Small calls served in the worst 5 s after the return | Fault |
|---|---|---|---|
| f119590d | 71% | 99% | Five healthy ranks were suspended |
| With this change | 99% | 27% | Under a third were served |

Nearly all failed calls came after the return, not while the cut lasted. The runs do not tell the change from the crowded cores, so it must be run again on quiet ones. I kept the change, as blocks that stay unsafe for minutes are worse than ten bad seconds. To undo it, make `Congestion::lasting_delay` zero.

On a machine of 32 cores that case then passed once, which misled us. It failed the next five runs, while f119590d passed four: [bug 5009](bugs/5009-returning-chassis-starves-survivors-again.md).

## What it costs a calm job

`holdfast bench` on 48 nodes, on one machine of 32 cores, in calls a second. The two builds took three turns, and all ranges overlap.

| Load | f119590d | 2a586577 |
|---|---|---|
| Puts of 32 bytes | 508,742, 530,453, 510,770 | 508,704, 547,101, 539,659 |
| Gets of 32 bytes | 632,816, 654,537, 681,250 | 648,702, 665,048, 672,873 |
| Puts of 1 MiB | 7,602, 7,939, 7,906 | 7,801, 7,719, 7,907 |

## What was run

`five_percent_take_blocks_of_silent_keepers` ran on 100 real nodes at e3c4dd40, with two seeds, and ten kills of each kind in all. It read back all its 24 blocks after each kill.
Whenever `status` said `SAFE`, it gave odds of 3.2 to 3.8 in 100,000, and the keepers held the fragments that this takes. That count is a total, and includes fragments that have yet to be dropped.
With the first of those seeds, f119590d could not read two blocks after its fifth kill. The scoreboard was not run, so the cost in memory and in repair's bytes is not measured.

Two of 1,200 fresh seeds failed, for writes that ended `Unknown` in an overload. Both fail alike on f119590d.

## The seed search

Its jobs have at most 32 nodes, so it could never have met bug 4800. It now checks every ordered head all the same, as do all scripted simulations, of up to 2,000 nodes.

At 61db9387, the 20,000 seeds from 8100001 showed no loss or wrong answer. One failed, 8104982, as 4 of 224 writes ended `Unknown` in an overload (bug 116).
