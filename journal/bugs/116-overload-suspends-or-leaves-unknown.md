# Overload alone suspends a healthy rank, or leaves over 1% of writes `Unknown`, in about 1 seed in 400

Rank: 3. Status: partly fixed. Tests: `sim.Search.ARankThatOneWitnessHearsIsNotSuspendedOnTheOthersWord`, `sim.Search.BurstsThatOverflowAShortQueueSuspendNoRank`, `cases.overload.overload_alone_does_harm`, `cases.overload.briefly_full_link_is_called_slow`, `sim.Search.OverloadAloneSuspendsNoRankLeavesFewWritesUnknownAndEndsCalm`.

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

**Suspensions, traced.** At a9ccf916, 32 of the seeds 1 to 20,000 fail, five of them by a suspension. We printed each probe's wait, and the suspect's counters between two answers.

| Seeds | Cause | State |
|---|---|---|
| 609, 9432 | A node of half speed has a full link for 50 ms at a time, and its readings are 60 to 400 ms apart. Its bytes are divided by that whole span, so it seems to do under a third of what its peers do | Fixed |
| 12891 | Eight of twelve links fall to a quarter. One complaint is made then, and the second compares readings of that time with controls that have recovered or never slowed | The seed passes now, but a complaint still holds for 4 s |
| 7394, 15233, and 1000000000002207 of the mixed search | A burst overflows a short queue, and TCP backs off. The node has lost packets and carries little, so it is judged as lossy, as in [bug 1852](1852-short-queue-suspends-half-speed-machine.md) | Open |
| 970008391 | A rank is accused of silence 0.7 s after all links have slowed, though it sends heartbeats throughout | Open |
| 501996 | Like the first row, but it still failed with the fix | Open, and not traced further |

**Fix** of the first. A late node gets the trial that its controls got, if it was prompt at times, and its bytes divided by the probes' waits alone would clear it.
A trial for every node that was prompt at times was tried first. It cleared those that stop for 100 ms in each 200, and six tests of stragglers failed.
A trial for lossy nodes was not built: a lucky 0.1 s would clear one that does lose packets, and there was no time to measure that on real TCP.

**Cost.** Such a node's verdict comes a trial later, which is 0.1 s or more.

**With that fix,** 22 of the fresh seeds 30,001 to 40,000 fail, so the rate is no lower. Four suspend a rank: 31901 and 35328 for loss, and 32778 and 39787 for silence. None does for delay.
Seventeen have too many `Unknown` writes. In 36557 a get of the final audit is never sent, as its rank lets one out every 0.8 s. That is [bug 3061](3061-large-gets-wait-after-overload.md).

**With races of detours,** seeds 609 and 30368 began to suspend a healthy rank. A congested rank now starts no race, as that only adds load. Seed 609 then has 3 races, not 11, and passes.
Whether the races caused its suspension or only moved its schedule was not traced. Seed 30368 still fails.

**In the mixed search,** these seeds have overload as their only fault. We read their faults and verdicts, but did not trace them further. The first three fail alike at 3d83c52e.

| Seeds | What they show |
|---|---|
| 3660357 | Two ranks accuse each other 8 s into a flood of puts of 100 KB, while one link has half its speed. One is suspended for slow large packets, for 1.9 s |
| 3661982 | A rank is suspended for slow large packets, for 2 s, after three floods and a time in which all links had a quarter of their speed |
| 3664557 | All links fall to a quarter in the midst of a burst of puts of 16 KB, and 49 of 1,200 writes end `Unknown` |
| 4016207 | 29 of 2,003 writes end `Unknown`, in a flood of puts of 1 KB with one link at half its speed |
| 4014857 | The job is not calm 2 s after three bursts |
| 4023307, 10^15 + 4000357 | 22 of 390 and 3 of 55 writes end `Unknown`. Their traces were not read |

**Verdicts of loss are fixed:** see [overflow-or-loss.md](../overflow-or-loss.md).

**`Unknown` writes are as before.** Six more seeds were traced. In three of them a value of 100 KB spent 0.3 to 1.5 s on its way, with less than that left. A request carries only its time left, so nobody who could cancel it knows that it is late.
No cure was tried.

**With that fix,** 4 of the fresh seeds 100,001 to 120,000 suspend a rank, all for silence, and none for loss or delay. 36 leave too many writes `Unknown`. In all four, most links fall to a quarter of their speed at once.

| Seeds | Cause | State |
|---|---|---|
| 104440, 118683 | In the first, the rank's heartbeats wait 0.28 s behind pieces that it sends. One witness receives those, but said so only with its testimony, a millisecond after the other's had been acted on | Both pass, as a witness now says at once that it hears the suspect |
| 101356 | The same queue, but nobody who is asked gets any of its bytes | Open. The watcher would have to ask those whom the suspect sends to |
| 110802 | Not traced | Open |

Two causes of the seeds 1 to 26,000 are open too: a node is slower than its controls where half of all nodes are slow (7378, 16361), and bytes are counted before the answer that waits for them (20693).

**Not calm.** Since uploads outlast their calls, 87 of those 20,000 seeds are not calm 2 s after the overload; none of 8,000 was before. In three that were traced, pieces of blocks still filled the links 2 s after the last put had failed.

**With both fixes,** 1 of the fresh seeds 200,001 to 211,000 suspends a node: 204258, for delay, where all links have slowed. It was not traced. 15 have too many `Unknown` writes, and 61 are not calm.

**Since benches** and the changes merged with them, seed 609 suspends a healthy rank again. That was not traced, and `briefly_full_link_is_called_slow` has its mark back. Its seeds are unchanged.
