# Large calls beside a copy, and on busy processors

This supersedes the calls' share in [repair-under-load.md](repair-under-load.md), and takes up the miss that [serve-first.md](serve-first.md) ends with.

## The problem

| Where | What happened |
|---|---|
| A fill on links of 0.2 Gbit/s | Calls of 100 KB to 4 MB waited 3.3 to 6.9 s |
| 1,024 ranks on machines that were 85% busy, with idle links | One lone block call in a hundred failed ([bug 1331](bugs/1331-blocks-give-way-to-others-delay.md)) |
| The same, beside ordinary repair | About ten puts starved for 42 s ([bug 1330](bugs/1330-large-calls-wait-for-repair.md)) |

There were three causes, which is why no single change had cured it.

1. **Rests.** Calls got a sixteenth of the copy's rate from their first byte. A block was charged once for each follower, though it leaves its primary once. A copy's rate counted as zero until its first page was answered.
2. **Order.** A learner pulled an urgent copy's blocks before any call's.
3. **Windows.** A copy's window aims for a queue of 100 ms, and a call's for 5 to 30 ms. So the call's shrank, however little of the queue was its own. Waits for processors did the same.

## The rules now

| Rule | Why |
|---|---|
| Calls may move a quarter of an urgent copy's bytes in each direction, and be ahead by four calls and up to 2 s | A quarter is what the target of 1.25 leaves. Calls come unevenly |
| Beyond that they are a flood, and get 1/32 until their debt is paid | They stall in any case, so the copy should end soon |
| Blocks yield only to urgent copies, and a repeated block does not rest | Receivers pace blocks and copies alike, so neither crowds the other out |
| Copies get one pull in four beside calls | Calls have deadlines |
| During urgent copies, or on a rank whose timers run 5 ms late, a block that would take over 0.4 s aims for the same queue as an urgent copy | It then gets a fair part of a full link, and all of an idle one |

## What each rule gains

Real processes: 12 nodes of two ranks on 0.2 Gbit/s with queues of 20 ms, about 30 MB a rank, two holders killed. Three jobs shared four cores. Each figure is one run's longest call, with its repeats, in seconds.

| Rests | Who aims for the long queue | 100 KB, 10 a second a rank | 1 MB, 0.5 | 4 MB, 0.15 | 8 MB, 0.06 |
|---|---|---|---|---|---|
| As before (40 MB a rank, and 4 MB at 0.05) | The copy | 6.9 | 4.3 | 3.3 | |
| None | Nobody | | | 2.5, 2.1 | 2.5 |
| None | Both | | | 1.3, 1.8 | 1.7 |
| None | Calls | 0.3 | | 1.5, 1.4 | 1.2 |
| None | Calls, and the copy aims for a third of the usual | | | 0.7, 1.4 | 0.9 |
| None | The same, for an eighth | | | 0.9, 1.0 | 1.4 |
| A quarter, 0.5 s ahead | Both | 4.2 | 0.7 | 1.3 | |
| A third, 1 s | Both | 0.2 | 0.9 | 1.1 | |
| **A quarter, 2 s** | **Both** | 0.4 | 0.6 | 1.4 | |
| No failure at all (8 MB at 0.1) | | | | 0.5 | 0.8 |

A copy that aims for a short queue helps the largest calls. But calls under 1 KiB never yield, and in a flood of them such a copy took 42 s instead of 10.7 (simulated). So the copy keeps its target.

## Which blocks hurry

Simulated. The bursts are the four of `BlockBursts.EachByteCrossesEachLinkOnceAndTheLinksStayBusy`, as a multiple of the links' limit. The lone blocks are of 8 MiB on 1 Gbit/s, where 30% of messages wait up to 30 ms.

| A block that is behind hurries | Worst burst | Slowest lone block, s |
|---|---|---|
| Never | Under 1.25 | 1.23 |
| If it is its receiver's only one | Under 1.25 | 1.37 |
| If there are at most three | 1.34 | 0.59 |
| **If its rank's timers run 5 ms late, or during urgent copies** | Under 1.25 | 1.30\* |
| That, or if one of its pieces came promptly | 1.31 | 0.74\* |
| Always | Under 1.25 | 0.59 |

\* With up to 6 ms more for each wake-up. No timer is late in this model, so the chosen rule does nothing in it: jitter that comes only from the network, or only from the senders, still slows a block.

A rule that picks some blocks of a burst lets them starve the others, and links then idle. So I first chose "always", which is also the simplest. It cost too much on full links:

| | Never | Always |
|---|---|---|
| Seeds of `--overload-alone` that fail, of 1,500; nearly all for `Unknown` writes | 3 | 11 |
| Real p99 of small calls while blocks of 8 MB load links of 0.2 Gbit/s, lightly and heavily | 93 and 131 ms | 131 and 185 ms |
| A real burst's bytes over plain TCP's | 1.01 to 1.02 | 1.04 |
| Its time over TCP's | 1.20, 1.14 | 1.15, 1.12 |

It also made readers of coded blocks take queued keepers for late ones. A burst on busy processors and full links can still have these costs.

## Floods

Simulated, at 4.7 times the capacity. Idle links need 7.0 s, so the limit is 8.7.

| | Rows on the floor, s | Full copies, s |
|---|---|---|
| Before | 7.9 | 20.2 |
| 2 s ahead from the start | 8.7 | 22.7 |
| From 0.5 s, growing with the copy's age; a flood gets 1/32 | 8.6 to 8.7 | 22.6 |
| A sixteenth again, but a follower charges each entry as a call, not each batch | 8.1, 8.5 | 22.1 |
| That, from 0.1 s (0.2 s was chosen) | 8.1, 8.1 | 21.9 |

## Results

Real processes on the same 12 nodes, three jobs at once on four cores. The longest heavy call, and the time until rows are on the floor again, in seconds.
"Now" is a build in which every block that is behind hurries, as all do during a fill. It had no error, and no run had a wrong answer.

| Calls a second on each rank | Before | Now, two runs |
|---|---|---|
| 20 of 4 KB | 0.5; 3.8 | 0.2, 0.3; 3.6, 4.0 |
| 10 of 100 KB | 5.2; 5.7 | 0.2, 0.2; 6.8, 6.7 |
| 0.5 of 1 MB | 3.4; 8.3 | 0.5, 0.8; 8.3, 8.4 |
| 0.05 of 4 MB | 4.5; 7.9 | 0.6, **1.1**; 7.2, 7.6 |

That build let calls be 2 s ahead from the start. The final one was run once each, on crowded cores, and not with the second load:

| Fault | Longest call of any size | On the floor |
|---|---|---|
| Two holders killed, calls of 1 MB | 0.68 | 8.7 |
| The same with 10 MB a rank, and calls of 100 KB | 0.36 | 3.2 |
| Three holders of four killed, 40 MB a rank | 0.48 | 27.0 |
| A chassis and a node lose power | 0.40 | 7.7 |

With 64 ranks on one core and calls of 8 MiB, the runs are noisy. The longest call, two runs each, on the first of those builds:

| | Before | Now |
|---|---|---|
| No fault | 1.2, 1.8 | 0.9, 2.9 |
| A node is killed | 7.4, 2.0 | 1.0, 1.3 |

## What is left

- Blocks of 4 and 8 MB on 0.2 Gbit/s still take over 1 s beside a fill, as they get only an equal share with each copy. A node's copies could pause while such a block passes.
- Nothing was run again on many busy machines.
