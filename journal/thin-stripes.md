# Blocks that were stored thin

## The problem

In [the whole job](where-the-time-goes.md#the-table-of-the-whole-job), `status` reported 6 of 2,002,527 blocks as lost after 100 of 2,000 nodes had been killed at once.
Promise 1 does not cover that many nodes. But promise 5 does, and `plan` gave odds of 1 in 8,100.

Those odds are for 16+9 with at most one keeper missing. A put, though, was acknowledged once 18 of its 25 fragments were stored and 0.4 s had passed, which is all that promise 1 needs.
The keepers that it left out had 2 s more. A block that then still lacked too many was "thin", and its rewrite took its turn in the background budget. In a job that always has a queue, a range has that turn for one second in 128.

## The evidence

The heads of the six blocks were not read, as no command shows a head. So the cause is inferred, from this:

| Sign | Figure |
|---|---|
| Codings that left a keeper out | 1,936,133 of 2,349,092 |
| Transfers that were given up | 767,779, against 5,252,512 fragments confirmed late |
| Fragments that keepers disowned, which they are asked to do only for a block that seems lost | 30, so five for each lost block |
| `status` after storing, before any fault, with 170 ranks suspended | 17 blocks unsafe, and a chance of loss of "at most 100%" |
| Simulated: 200 nodes, five slow keepers, then three kills | The put is acknowledged with 15 of 20 fragments, and the block is lost |
| 1,024 real ranks after storing, with no fault and no rank down | `status` gives a chance of loss of **29%** |

A model that read the records added this: all six were written in the first burst, whose keys were a sixth of all. It found no way in which a needed fragment is dropped.
It also found the counters weak as evidence, as a calm simulation leaves a keeper out of half of all codings.

So `status` had the right figure all along, and no run looked at it. The audit met the six blocks too, but the report [had no room for them](bugs/4801-late-calls-hide-a-loss-in-the-verdict.md), and first said that promise 1 was kept.

## Options

| Option | Verdict |
|---|---|
| Wait for all keepers | Not built. One slow link would again make every put of a crew late |
| Fail a put that cannot keep the odds | Not built. Three silent keepers of 25 would send their crew's blocks to whole copies, in the middle of an overload |
| Give stragglers longer than 2 s | Not built. The coder would hold their fragments for longer, and the block would still be acknowledged thin |
| **Wait for every keeper that answers, until the block keeps the odds** | Built. It is the patience that an unsafe stripe has, and `keeps_the_odds` is repair's own test. By itself it mends the first test |
| **Rewrite a block that never had enough as if it were unsafe** | Built. It mends the second test, in which the keepers are silent. Blocks that deaths have thinned keep their low priority, or 5% dead would hurry an eighth of all blocks |

In a job of up to 40 nodes, 5% are two nodes at most, so nothing changes.

## What it costs

Both builds stored 204 GB on the same 32 machines, once each, with about 9% of the time stolen.

| | Before | After |
|---|---|---|
| Seconds until the last machine had stored its part | 107 | 97 |
| Chance that 5% dead lose something, by `status` just afterwards | 29% | 0.083% |

No machine lost over 34%. Where three keepers of a crew are far weaker, its puts now go at the pace of the best of those. That was not measured.

On 64 real nodes with a slow one, a pause and 5% killed, the stall was 2.8 s against 0.9, in one run each. One simulated burst of seven took 13.1 s against 10.2, and the others were alike.

[Bug 4800](bugs/4800-put-leaves-block-outside-the-odds.md) stays open for keepers that are silent during the put.

## Wrong guesses

My first form rewrote such a block exactly as an unsafe one. That rewrite leaves full keepers out, so beside them it came round again every 20 s. It now fails instead, as other optional rewrites do.

Three rounds took "safe" to mean promise 1, and the odds to be a matter for repair. On one machine a keeper is seldom late by 2 s, so no stripe stayed thin.
