# Telling a slow node from a busy one

Supersedes the test of a rate in [bad-paths.md](bad-paths.md), and the separate checks for a standing queue and for loss. Figures are real unless they say simulated.
Real runs had 4 cores of a crowded machine, and one network namespace for each node.

## The problem

One link at 0.4 Gbit/s among nine at 4 stopped a checkpoint: the other nodes stored 104, 132 and 153 of 216 blocks in 31 s, where they need 10 s. A node that gained 30 ms
each way made a quarter of the others' puts fail. Neither was ever suspended. At 2 and 0.2 Gbit/s the narrow node went in 2 of 8 bursts, and was back within 2.5 s.

Each mechanism had a fixed measure: 1.2 MB in 750 ms, a queue of 250 ms, a quarter of the packets lost. A link of 0.4 Gbit/s passes the first in 25 ms, and flow control keeps its
queue far below the second. Nothing looked for delay or stutter.

Lower limits would not do. A node with a hot key, and one of half the others' speed, also make everyone wait, and for as long. Removing the first only moves the key.

## The rule

A node is slow if work waits for it while it does under a third of what its peers can.

If a probe waits in a queue, the link is full meanwhile, so what it carries then is its capacity. If the probe waits for any other reason, the link carries less.
So one number, the rate while probes waited, acquits a busy node and convicts a narrow, distant, lossy or stopped one. In the checkpoint it read 386 to 396 Mbit/s for the
link of 400, and trials of its peers read 2,700 to 4,000. The suspect needs no large probe for that, which matters, as its link is the one that is full.

The rate comes from the kernel's counters of the interface. They cover all ranks of the node, other nodes on that machine and the application's own TCP, and cost calls nothing.
A rank that is bound by its processor is acquitted if it had a third of the processor time that a peer is offered.

## Options that were not built

| Option | Why not |
|---|---|
| Compare only the times of rounds and blocks | It convicts the hot node and the one of half speed. Chains also hide who was late, so these times only choose the suspects |
| Carry the probe's size and time in the complaint | It mends the return, but not the finding |
| Compare a large probe's time on the suspect and on a control | On a full link it measures the probe's share, not the link |
| The gaps in a train of packets | A rate limiter lets a burst of 2 to 4 ms through, so an idle control seems infinitely fast |
| Suspend first, and test when idle | It suspends healthy nodes |
| Sum the ranks' own byte counts | It takes 128 messages a reading, and misses a shared link's other users |

## What went wrong on the way

All but the second are simulated.

| First version | What happened | Now |
|---|---|---|
| No counts from TCP, as loss shows as delay | Where all links lost 30%, chance convicted a node in 2 of 3 seeds. And three holders that lost 35% could not go, as a slow node is not worth a stall | Answers carry the counts. Lossy peers void a verdict, and heavy loss is worth a stall, as before |
| Any held-up block earned a full trial, with a doubling rest | In calm jobs small calls' p99 was 9 to 12 ms instead of 2 to 2.5, in most windows of 8 s | A trial ends once it has moved the block's bytes twice as fast. It needs no rest |
| Probes grew fourfold while under twice the measured round trip | Under overload that doubled the queue. 13 of 1,000 seeds of `--overload-alone` failed, against 3 | They double, and the round trip is that without a queue: 9 of 3,000, against 12. Three of the 9 rightly suspend a node of quarter speed |
| One trial of the suspect | A mended node stayed out for good at 1.7 Gbit/s. The likely cause is TCP's window, which grows slowly after losses | Trials repeat while each gains a tenth |
| Only a late mean, or a held-up block, was followed up | A narrow link under 1% load was not out in 5 s at two of three speeds | A node with nearly all of the late answers gets a trial too |
| The proof began when the probation ended | It added 2.5 s | It begins that much sooner |
| A slow node kept its places for 30 s | With four copies a second slow holder could not go until then | The council gives those places away when it needs to |

## Results

| Fault | Out after, s | The others |
|---|---|---|
| The checkpoint, three runs | 3.2 to 3.5 | 216 of 216 blocks in 5.8 to 7.0 s |
| `bench/stragglers.py`, 0.4 Gbit/s, two nodes that are narrow, distant, lossy or stuttering; four runs side by side | 2.3 to 3.4 | 92 to 107% of the calm rate; p99 0.7 to 1.1 times the calm one |
| 4 Gbit/s, one narrow or distant node, on an earlier version | 2.6 | 88 and 105%; 0.75 and 1.04 times |
| Simulated: five kinds, 0.4 to 25 Gbit/s, one or two nodes | 1.6 to 3.6 | No error; p99 under twice |
| Simulated: a narrow node of 64 ranks | 2.0 | The same |

## What it costs

A job in which no round takes 5 ms sends nothing. Otherwise one rank of a node probes seven nodes, at most once in 28 round trips and 100 times a second.
Beside two machines of half speed in overload, that was 300 to 470 of the 2,400 messages a second that they could pass. So a rank now rests for up to 15 s
once a late node has twice proved healthy. What that gains is not measured.
A conviction fills two peers' links for 0.1 s for each accuser. A first return from silence no longer tests a rate, so a slow node that fell silent is back once before it is found.

## Left open

- Beside the distant node, 2 to 11 of 168 puts of 200 KB failed in six runs on crowded cores. On idle ones none did, in one run of nearly the same code and in later ones. The failures were not traced.
- Some drivers update their counters only once a second. A trial counts its own bytes too, but the rate while probes waited would be far off. No such card was tried.
- Between a third and a half of the peers' speed, a node stays and sets the pace. So does one that adds under 5 ms.
- A starved node that passes when idle returns after 20, 40 and then every 80 s, and is found again.
- On a tunnel with huge packets, each counts in full. So a node with many small ones is acquitted there until its waits reach 400 ms.
- `slow_hops` and `link_detours` stay. They route round nodes and paths that nobody should be suspended for.
