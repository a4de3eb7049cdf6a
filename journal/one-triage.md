# One rule for turning work away, and the cost of a queue

Supersedes the tables of estimators in [who-is-refused.md](who-is-refused.md) and [moving-blocks.md](moving-blocks.md), which left some out.

## One rule

Ranks, guests and receivers of blocks each had a mark of overload, and their own test of whether work has time. They now have an instance each of `Triage`.
The mark lasts a second everywhere; for guests and receivers it had lasted until their queue was empty. The loop asks the rank, and otherwise only looks at a deadline, as a gateway does.
**A hop still judges by itself**, by its window's delay, when to turn a waiting write into its cancellation.

Simulated calls a second on 1 Gbit/s, one seed of 16 s. The second row also has [certain-refusals.md](certain-refusals.md) and other work on blocks.

| | 8 x 8 ranks, puts of 8 MB, 56 a second | The same, 280 | Gets, 280 | 8 x 1, puts of 1 MB, 1,800 | One sender, 8 MB | 8 x 8, 64 KiB |
|---|---|---|---|---|---|---|
| `b5b4b07` | 17.4 | 18.3 | 77 | 155 | 14.4 | 3,144 |
| `4f82058` | 16.8 | 17.6 | 95 | 181 | 14.9 | 3,137 |

Puts, gets, repair and guests move a block in one way, `transfer/`. A gateway still takes a guest's whole block before it offers it on.

## Where an overloaded rank's time went

Real: `bench/overload open size=100 op=get times=10 nodes=4` on 4 cores of a machine under a load of 30 to 100, so runs differ by a third. Gets a second:

| Design | Runs |
|---|---|
| Before | 403,000; 455,000 |
| Tables shrink after a burst | 457,000; 597,000 |
| **And callers wait while light calls fill the window**, so that most calls never queue | 658,000; 695,000 |
| The same with turns of 128 calls, not 512 | 340,000; 525,000 |
| At most 512 calls in flight | 279,000 |
| Shrinking tables, and a benchmark that submits 256 calls at a time, not 4,096 | 871,000; 1,163,000 |

These runs skipped the benchmark's drawing of calls that it sheds. The benchmark itself is unchanged.

We had expected refusals and repeats to be the waste. There are none after the first second: the profile is flat, and the cost is cache misses. A closed loop with no overload at all
serves 994,000 a second at a depth of 256, and 498,000 at 4,096. So the share of the capacity mostly says how much memory a caller's batch touches, and with one rank a core it stays under 80%.

Large values had real waste: each was copied, waited, and was turned away. Now callers wait while the window of blocks is full, and a call that is too old by then is not copied.
With puts of 16 MiB at twice the capacity the share went from 77 to 88%, one run each. Repeated huge batches of 1 MB from Python did not gain (1.36 and 1.32 times well-sized ones).

## Estimators

We count each running measure of the load or the network that paces or refuses calls and transfers. A class counts once, however many instances it has. Set rates and the detector's measures do not count.

| Job | `b7aa303` | `b5b4b07` | Now |
|---|---|---|---|
| Bytes in flight | `Window`; guests' `RateWindow` | `Window` | `Window` |
| Distance | `Window`'s least delay; `LinkCredit`'s round trip | `BaseDelays`; the round trip at start-up | The same two |
| An answer's size | Two means; `AnswerSizes` | `AnswerSizes` | `AnswerSizes` |
| Blocks under way | `pull_gap_` | `BlockWindow`'s size, and its pause | The same two |
| How long a block takes | `pull_time_`; the receiver's time a byte; the replier's transfers; a guest's `usual_` | The last block's delay | |
| Overload | `overloaded_until_`; a submit's `is_too_late` | The rank's, the guest's and the receiver's marks; how long the queue has stood | `Triage`; how long the queue has stood |
| A short processor | `Lateness`; the crowd's timer; the loop's effort | `Lateness`; the margin | The same two |
| Repeats | | `RepeatBudget` | The same |
| Repair before calls | | The copy's rate; whether the link is full | The same two |
| | **17** | **16** | **13** |

**The goal was 8, and is missed.** Ten do what those 17 did, and three serve rules that `b7aa303` lacked. No time for a block is forecast any more. What stands in the way:

| Candidate | Without it |
|---|---|
| `BlockWindow`'s pause | Puts of 8 MB under overload fall from 18 a second to 7 and 2 ([moving-blocks.md](moving-blocks.md)) |
| The round trip at start-up | 5 of 1,000 puts are done at 20 ms, or a round trip is learnt in a flood ([hops-admit.md](hops-admit.md)) |
| How long the queue has stood | A fast rank keeps 131,072 calls queued and is never late, so nothing would shorten its queue. Argued, not run |
| Whether the link is full | The detector's `Congestion` measures nearly the same. Not tried, and the first to try |
| The margin's memory | A cap on queued calls would make it needless, but the loop would then need one for the calls that it has not started. Not tried |

## The sweeps at `b7ee1e5`

Real, with the machine under a load of 60 to 100. [overload.md](overload-0.4.0.md#measured) has the overload sweep.

**Calm.** `bench/calm.py --against` a build of `ebc0968`, one run on 4 cores: neither refused a call in 680 loads. A load takes us 1.2 times as long in the median.
One put of 64 KiB at 2 ms takes 5.3 ms against 8.0. **But 1,000 of them are slower**, 1.16 times in the median from ranks, and once 1.5 s against 0.4. That is each job's first load; we did not trace it.

**Beside `b7aa303`**, on the same 3 cores, one to four runs each:

| | `b7aa303` | Now |
|---|---|---|
| Guests' gets at twice the capacity: goodput; capacity | 17,800 and 24,800; 21,000 and 24,700 | 16,700 and 22,700; 31,200 and 35,600 |
| Puts of 1 MB on loopback: goodput; capacity | 898; 937 | 760 and 972; 1,160 and 1,263 |
| A light caller's p99 beside floods of 1 MB | 34 ms | **50 to 60 ms** |
| The longest result in a flood of gets of 1 MB | 2.0 s | 2.32 s |

So in the first two rows the capacity has risen, and the goodput under overload has not. The light caller's is a regression, which we did not trace.

**Results after 2 s.** With gets of 1 MB, thousands of gets share a transfer and end together, and the benchmark compares a megabyte for each; we suppose that they wait for that.
For the 2.62 s with puts of 16 MiB we have a guess that no run has shown. A submit waits for room only until the queue's oldest running call is due. A call that ends between
a collect and the next submit no longer counts, so its result can lie there for 1.6 s more. Callers now wait for room more often than they did. A queue could remember the oldest call at its last collect.
