# Overload alone suspends a healthy rank, or leaves over 1% of writes `Unknown`, in about 1 seed in 400

Rank: 3. Status: partly fixed. Tests: `cases.overload.overload_alone_does_harm`, `sim.Search.OverloadAloneSuspendsNoRankLeavesFewWritesUnknownAndEndsCalm`.

The seed search found it. All figures are simulated, for `holdfast sim --overload-alone --seeds 500001..503000`.

| Code | Suspensions | Too many `Unknown` |
|---|---|---|
| Before this round | 1 | 7 |
| With a window of their own for slow senders (bug 112) | 4 | 9 |
| That window begins no larger than the shared one | 1 | 7 |
| With the fixes of bugs 202 to 207 too | 1 | 9 |
| With that of bug 110 too | 1 | 6 |

**One cause is fixed.** Seed 15 began to fail when other fixes moved its schedule. A path test grew its probes to 2 × 1.2 MB on the word of a control that had answered 200 ms earlier. The tester's own port had filled since, and the probes silenced it. The test now asks the control again if its answer is old.

**What is left.** In seed 500975 all links fall to a quarter of their speed, and a primary then sends one logged value of 100 KB to four followers at once, ahead of its heartbeats.
The one seed with `Unknown` writes that was traced (502287) is alike: links slow down in the midst of a burst, and values of 100 KB leave with half a second to go. They are in the log by then, and cannot be cancelled.

**Tried.** Sending such a value as a block once it has waited 0.3 s, so that it can be cancelled, took the seeds with too many `Unknown` writes from 27 to 20 in 10,000. That is within chance, and it was not kept.
In the same 10,000, six suspend a rank and one is not calm within 2 s.

Seeds 660012782, 660030857, 660031382 and 660033407 fail alike at e01a858, and were not traced. In the third, 751 of 4,129 writes end `Unknown`.

**With weak machines.** The search now gives some nodes half the others' speed. Of seeds 710001 to 712000, 7 fail: 1 by a suspension, and the rest by `Unknown` writes.
In three traced suspensions the test of speed read a quarter of the peers' rate for a healthy node. It divides by the whole time between two readings, and the link was probably full for only a part of that.

**With slow nodes held to one suspension, and to a return.** Of seeds 720001 to 723000, 12 fail: 8 by `Unknown` writes, 2 by a suspension (720387, 722877), and 2 as a node is still suspended 10 s after the calm (721420, 721675). None was traced.
[flat-overload.md](../flat-overload.md#unknown-writes-a-cure-that-made-it-worse) has the causes of earlier seeds, and a cure that failed.

**In [the search for 0.6.0](../seeds-0.6.0.md).** We replayed the first 138 failures and sorted them, but did not trace each to its cause.

| Failure | Seeds | With slowed links | What they show |
|---|---|---|---|
| Unknown writes | 111 | 91 | 76 have a flood of puts of 100 KB. In 57 at most ten writes are unknown |
| A suspension | 27 | 22 | The verdict was slow large packets in 11, delay in 11, loss in 3 and silence in 2 |

So no one test makes the suspensions. In seeds 970001509 and 970008391 all links were slowed, and the first complaint came within 0.3 s of their recovery.
The suspect was probably measured before that, and its controls afterwards.
