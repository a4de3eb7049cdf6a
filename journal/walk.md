# Small gets walk past the holders' nodes

## The problem

At 2,000 nodes of 8 ranks a call cost about 11 packets and 11 wake-ups, which held 16,000 ranks to half of the brief's rate. A get took two hops and a round: nine
messages, four of them on links so idle that TCP acknowledges each in a packet of its own.

No read can hear from fewer nodes. If a write can complete without the nodes that a read hears, then freezing those with their clocks gives a stale answer. So a get
needs at least six messages, and the rest of the gain must come from sharing links and packets.

Real runs below had 6 cores of a busy VM, and the prototype's had 8. Trust counts, and ignore differences in rate of under 20%.

## The options

A prototype tried each, on 10 nodes of 8 ranks with 5 copies, 47 calls a second a rank, and idle links.

| A call | Packets | Wake-ups | CPU-µs | Verdict |
|---|---|---|---|---|
| Before | 11.5 | 11.2 | 1,243 | |
| One link for each pair of nodes, and rings in shared memory | 7.4 | 18.8 | 1,541 | At 2,000 nodes such a link is idle, and a paused owner stalls its node |
| The same, writing to a mate's socket | 8.1 | 14.7 | 1,381 | A dead rank's sockets stay open |
| Rounds through one rank of each node | 11.2 | 12.1 | 1,262 | Its pause stalls the group |
| Confirming by TCP's acknowledgement | 17.4 | 7.8 | 934 | A proxy makes it unsafe |
| **The walk** | 9.4 | 9.9 | 1,035 | Built |
| The walk, skipping the origin's windows | 9.5 | 9.9 | 1,021 | Not worth a second admission |
| The same, with the last stop answering | 9.4 | 9.2 | 995 | Doubles the links, so it is used only where all ranks are linked |
| A walk with an eighth of the heartbeats (a mock) | 8.7 | 9.4 | 953 | Not built |

## Why a walk is never stale

A later generation serves only after a member of this one's list has adopted it, or the primary has asked for a learner to be listed. Every visit follows the get's start, and finds
that neither has happened. The primary's board has every write of this generation that anybody has heard of. No clock is read.

Each rule was switched off in turn.

| Without the rule | The test that failed |
|---|---|
| Every member is visited | `StaleWalk.AnyOneHolderThatHasMovedOnStopsIt` |
| A board confirms only its owner's generation | The same |
| A dead rank's board confirms nothing | `ADeadHolderConfirmsNothing` |
| A commit is published before it is answered | `EveryKindOfWriteReachesTheBoardBeforeItIsAnswered` |
| No answer until the inherited tail has committed | `ANewPrimaryAnswersNoneUntilItsInheritedTailHasCommitted` |
| Nothing of that tail is published | `ANewPrimaryPublishesNoPartOfItsInheritedTail` |
| Asking for a promotion withdraws the range | `ALearnerThatCarriesOnAloneStopsIt` |
| A filler answers only the keys that it knows | `AFillerDoesNotTakeAKeyThatItLacksForOneThatDoesNotExist` |

## What differs from the prototype

| The prototype | Now | Why |
|---|---|---|
| A notice has the epoch | It has each range's generation | A view elsewhere in the job stops no walk |
| The cache closes when a learner joins | When its promotion is asked for | Until then it cannot be listed |
| Slots of 256 bytes with sequence locks | A ring of records, and an index | Any size up to 640 bytes, and a writer that stops leaves the last answer readable |
| A miss sends the get again | The stop asks the primary beside it | Two local messages, and no packet |
| One segment in `/dev/shm` | An allocated `memfd` for each rank, passed over an abstract socket | No SIGBUS, nothing left behind, and no right to trace is needed |
| Buckets were to become groups | The buckets stay, and walks add one link for each group | Hot keys need their hops, which lie on a hundred nodes. It costs 399 links at 16,000 ranks |

## Gathering

Simulated: 640 ranks, 47 calls a second each, 2,100 packets a second a node. The simulator sends no bare acknowledgements, so it understates what idle links cost.

| | Packets a second a node | Median, ms | p99, ms |
|---|---|---|---|
| Before | 1,970 | 48 | 104 |
| Walks wait at their entry; all keys are on the boards | 1,825 | 24 | 112 |
| The same, with almost none on the boards | 2,017 | 52 | 178 |
| **And a walk that has asked a member waits again** | 1,914 | 36 | 100 |

I had expected walks to win without gathering. They lose, as chains already share packets: with 1,600 ranks at that limit they served 54,000 calls a second of 75,000, against all before.
A fixed limit of 30 ms served 68,000, so the wait now grows with the queue. A miss splits a walk from its company, hence the second wait. That wait was at first
measured as a queue and kept itself going, so such a walk is no longer timed.

Beside hot keys (Zipf 1.5, 800 ranks, three seeds), other calls' p99 was 8.3 to 9.2 ms without walks. It was 13.5 to 14.5 when walks waited four times the queue, and is 9.4 to 10.1 with twice.

## Where gets do not walk

| Case | What happened when they did (simulated) |
|---|---|
| The group is far slower than the others | One slow node failed 1,123 of 75,234 calls, as walks pass no hop's admission. Now none fail |
| Many ranks read the key | All would arrive on five nodes. With only hops watching for crowds, 14 to 47% still walked; with primaries too, under 5% |
| Routes have one hop, and links are full | Goodput in a deep overload fell from 5,400 to 3,000. With gathering at an entry, three tests of slow nodes failed |
| Routes have one hop, and the rank makes under 500 gets a second, or [100 one at a time](wake-ups.md#the-targets) | It saves one message of seven. It also changed which seeds show [bug 1290](bugs/1290-lossy-machine-found-late.md), though not how many. Try it again once that is fixed |

A crowd is known only from earlier answers. So the first time that all ranks read one key of a kind that has had no crowd, such as one entry of a ledger, those reads walk.

## Results

Real processes, against release b9d89b05 in turn. Figures are medians of three runs, with the worst. Saturated runs have 3 copies and 100,000 keys.

| Thousands of calls a second | Valkey | Before | Now | Times Valkey | Packets a call |
|---|---|---|---|---|---|
| 4 nodes of 4, 32 in flight | 354 (325) | 279 (248) | 353 (296) | 0.79 to 1.00 | 1.43 to 0.72 |
| One at a time | 48 (48) | 44 (35) | 89 (65) | 0.91 to 1.84 | 4.2 to 3.4 |
| 8 nodes of 8, 32 in flight | 382 (367) | 84 (81) | 151 (133) | 0.22 to 0.40 | 2.01 to 1.18 |
| One at a time | 49 (46) | 38 (33) | 28 (23) | 0.78 to 0.58 | 4.6 to 4.8 |

In the last row each rank makes under 500 gets a second, so few walk; its best run made 52. Before, `bench/compare.py` with a million keys gave 0.70, 0.96, 0.21 and 0.43.
Where each rank is a node, no get walks.

| 15 nodes of 8, 5 copies, two hops, 47 calls a second a rank | Before | Now |
|---|---|---|
| Packets a call | 10.6 | 8.9 |
| Wake-ups | 10.9 | 9.7 |
| CPU-µs | 802 (831) | 782 (814) |
| At 32,000 packets a second: packets a call; median; failed calls | 6.4; 671 ms; 715 | 5.6; 474 ms; 398 |
| CPU-µs there | 678 | 855 |

The floor is 7 messages for a get and 9 for a put, or 7.4 a call, and heartbeats add 0.4. We send 8.1, and the rest is acknowledgements. So walks cannot halve a call's cost.
At saturation on 8 nodes of 8, gets alone take 24 µs and puts alone 69, so puts now take two fifths of the time.

| Simulated: 800 ranks, 4,000 packets a second a node | Stall without walks, ms | With | Requests a call, with |
|---|---|---|---|
| A chassis loses power | 910 | 851 | 1.005 |
| A node is killed | 851 | 644 | 1.001 |
| A rank pauses | 330 | 319 | 1.002 |

With 1,024 simulated ranks at 1,600 packets a second a node, and few keys on the boards, the job served 41,100 calls a second against 39,500.

Of 30,000 fresh seeds, about one in seven had walks, and none had a stale or lost answer. Nine failed other checks: five with a rank that stayed suspended, as in
[bug 1202](bugs/1202-healthy-rank-never-proves-its-speed.md), three in overload, and one as [bug 1291](bugs/1291-council-prepares-for-ever.md). Of the first 15,000, six failed with walks and three without.

## Not built

| Step | What is known |
|---|---|
| One link to each node, and rings within it | The prototype gained 1.5 to 1.7 times more, at saturation only. Two hops over TCP instead lost: 132,000 calls a second against 167,000 |
| One heartbeat a node | It would save 0.7 packets a call, and find a lone paused rank later |
| Walks where each rank is a node | The prototype gained 1.24 times, and 1.06 one at a time |
| Walks after repair has put a copy outside the group | Those ranges use rounds until the node returns |
