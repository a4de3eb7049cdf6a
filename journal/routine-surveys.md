# Packets that no call needs

## The problem

On 64 machines, 1,024 ranks kept the processors 82% busy at 47 calls a second a rank, and still 68% at 30 ([full-job.md](full-job.md)). That looked like a large fixed cost.
I suspected heartbeats, and the surveys for [slow nodes](slow-nodes.md). An MPI step and the closed benchmarks had also become slower since release b9d89b05.

## What a rank sends

Simulated: 128 nodes of 8 ranks, 5 copies, two hops, and 1 to 7 ms for each message. A temporary patch counted packets, and one bare acknowledgement for each message that had no answer
within 43 ms. At 47 calls a second this gives 6.6 packets a call and a median of 37 ms. The real machines gave 6.6 and 42.

| Packets to other nodes, a rank a second | Idle | 20 calls a second | 30 | 47 |
|---|---|---|---|---|
| Walks and chains within the group, with acknowledgements | 0 | 77 | 89 | 103 |
| Requests, with theirs | 0 | 28 | 40 | 61 |
| Replies | 0 | 24 | 35 | 54 |
| The acknowledgements of replies | 0 | 21 | 30 | 45 |
| Heartbeats, with theirs: before; now | 20; 20 | 40; 34 | 39; 34 | 39; 34 |
| Surveys, with theirs: before; now | 0.6; 0.5 | 10; 5 | 10; 5 | 9; 5 |
| All: before; now | 21; 21 | 200; 190 | 244; 234 | 312; 303 |

So my guess was mostly wrong. The largest part that does not shrink is the group's cycle: walks share packets, and fewer walks only share less.
The changes below save 3 to 5% at this shape, and 3% with delays of up to 17 ms.

Surveys matter where round trips are short, as they then send 700 probes a second for each node, and each answer reads two files of `/proc`. One wait of 5 ms began such a survey, of a second.
Real processes on 4 cores of a busy VM showed this:

| Load | Cost of surveys |
|---|---|
| 10 nodes of 8, at 20 calls a second; at 47 | 0.9 of 9.8 packets a call; 0.3 of 6.5 |
| Saturated, each rank a node: gets of 64 KiB; small calls | 6%; 7% of the rate, each ± 2.5 |
| An MPI step on 4 nodes | 50% slower than without calls, against 31% with no surveys |

Separate runs varied by 20%, which hid the second row, and so did jobs that ran side by side. What worked was to switch each rule within one run, every 0.1 s, through a shared page.
The same method seemed to clear the rules of [wake-ups.md](wake-ups.md#what-changed), as none cost over 4%. That was wrong: on 32 cores [one of them cost a quarter](slow-stays.md).

## The options for surveys

Simulated: 10 nodes of 2 whose messages all wait 1.5 ms, so that every chain counts as held up. One node turns slow at a random moment. Times are the mean and the worst of 30 seeds.

| Design | Probes and answers in 20 s | Out after, s: distant | Loses 10% | Stutters | Stopped 90% of the time |
|---|---|---|---|---|---|
| Before | 24,920 | 2.4; 3.3 | 3.0; 4.5 | 2.7; 4.2 | 2.7; 3.6 |
| Routine surveys, until a node's summed hold-ups double | 9,800 | 3.2; 3.7 | 3.3; 4.9 | 3.5; **5.6** | 3.4; 4.2 |
| Or until its longest does, which also ends a routine survey | 9,800 | 2.7; 2.9 | 3.2; 4.8 | 2.7; 3.3 | 2.8; 3.6 |
| **And sparse first surveys** | 9,800 | 2.7; 2.9 | 3.1; 4.7 | 2.8; 3.3 | 2.7; 3.6 |

A routine survey follows one that found all nodes prompt. It comes a second later, lasts half as long, and is sparse: it leaves 70 ms between probes instead of 10, until some node is late for a whole period.
The sum alone reacts slowly, because a primary has one round out at a time, and so cannot wait for more than a second a second.

Where ranks share cores, hiccups vary so much that about half of the surveys were not routine, and a short benchmark sees mostly the first one. So a survey is also sparse if no wait was over four times the examiner's own
latest wait for a core. In one run, the MPI step drew 6,354 probes before, 2,472 with routine surveys, and 357 with a draft of this rule. That draft also put such surveys off. The final rule does not,
as it would then find slow nodes later on every crowded machine.

A longer rest would save at most 2% more at the large shape, and would use up the margin to 5 s.

## The other options

| Change | Saves, of 244 packets | Status |
|---|---|---|
| Heartbeats slow from 50 towards 100 ms where rounds take over 20 ms | 5 | Kept. [wake-ups.md](wake-ups.md#heartbeats) has its cost. With the surveys, it showed [bug 1800](bugs/1800-lossy-nodes-accuse-a-sound-one.md) |
| Walks gather for up to 45 ms instead of 30 | 4 | Rejected. The p99 rose from 68 to 74 ms, and more requests were acknowledged alone |
| Replies and heartbeats as datagrams | 47 (computed) | Not built. It is the largest saving left, but needs a second transport with its own repeats |
