# One way round a bad link

At 1a94ae0c only calls and petitions went round a bad link. Fragments, their inventories and drops, polls, rolls and a recovery's votes used the direct link alone.
So one cut link leaked memory, or hung `leave`, `drain`, `close` and `recover`: bugs 2084 to 2094, and 2560 to 2562. The simulator missed them, as it healed every cut before it demanded progress.

## The choice

| Option | Outcome |
|---|---|
| Each sender repeats by another hop | Not built. Some ten senders would each need a count of tries, and each answer the way back. A `Drop` is not repeated at all. |
| Whoever is blocked complains | Not built. A suspended rank still has to leave, make calls and serve its fragments. And it costs a node for a link that no range uses. |
| Small messages are routed, and bulk complains | Not built, for the second reason: after the loss of a domain, blocks may need both ends. |
| A rank finds a hop for the link, and `Context::send` uses it | Built. No sender knows of it, and it replaces `LinkDetours`. |
| The same for rounds | Not built. Every write of the range would depend on a rank that its list does not name. |

`wire/ways_round.h` lists each type of message with its way round, and a type that it lacks does not compile.

- **Use starts a check, not loss alone.** A partition or a reset of all connections loses hundreds of links that nobody needs again. An idle job checks a link only when its keepers list their fragments, once a minute.
- **The hop is probed first, with a small message.** Most lost links lead to dead ranks, and that is all that they cost.
- **Probes try the link again, not calls.** The old detour ended after a time, and calls then paid for finding the fault again.
- **One end tells the other.** Where large packets are dropped, the receiver's connection never fails.
- **If no way works, the peer is asked to dial.** A node that takes no new connections takes none from a hop either ([2504](bugs/2504-node-without-new-links-fails-blocks.md)). Asking at every check would add two failed dials to each cut link. Suspending the node would cost one that can serve.
- **A forwarded message is no sign of life for the detector.** It would end the inquiry that leads to a complaint.

## Which end goes

The view knows nothing of blocks. So while a path test waits for its verdict, the accuser asks the primaries whether a block would be out of reach without either end, and its complaint says so.
The council then suspends the other end, unless a range could not be copied without it. A rank that is out for a cut asks the same in each view, and returns if blocks need it and not the other end.

If blocks need both ends, one still goes: the cut stops the ranges that they share, and with them the rewrites. No key is hurt by that, as a suspended keeper serves its fragments, by a detour if need be.
For the same reason it does no harm if the answer is late, or if a cut between two whole domains is settled without it.

## What went wrong first

- A learner behind a link that drops large packets got its blocks by the detour, and became a holder. The next large round would have had one end suspended. `sim.Learner.OneThatLosesLargePacketsIsPassedOver` showed it. Repair now prefers another rank.
- The test of an idle job first demanded no views, and under three times the usual bytes. But a suspended rank that runs is reported in a view every 12 s, so that `close` waits for it. And where the ends are neighbours on the ring, witnesses take the place of heartbeats, which made it five to seven times the usual 9 KB/s (simulated). The test demands no round, copy or transfer, and under 100 KB/s more.
- The first case of a close without a council gave each rank a host of its own. No rank can then prove that another has ended, so it still hung after the fix.
- All passed on eight nodes, but jobs of other shapes showed bugs [2564](bugs/2564-suspended-end-tests-speed-for-ever.md), [2565](bugs/2565-resetting-link-flaps-end-taken-for-dead.md) and [2566](bugs/2566-clogged-link-stops-range.md). They also showed that a recovery by a bare majority of the council had no time to find its detour.
- Hops were first drawn from the buckets. With 3 of 24 ranks left and a budget of 8 links, `close` and `recover` then failed. Drawing them always from all ranks failed a test of repair on full links. So that is done only while no contact is heard.

## The test

`tests/sim/lasting_cut_test.cpp` spoils each of the 28 links of eight nodes in turn, for good. These are the pairs that failed with the libraries of 1a94ae0c (simulated). None fails now.

| | Cut | One way | Resets | Drops large packets | The same, one way |
|---|---|---|---|---|---|
| Calls work, nothing leaks, the idle job is quiet | 28 | 27 | 28 | 18 | 20 |
| A restart, a leave and `close` | 28 | 28 | 28 | 12 | 4 |
| Two drains | 18 | 28 | 18 | 0 | 0 |
| `close` without a council | 15 | 6 | 15 | 0 | 0 |
| `recover` | 28 | 28 | 28 | 0 | 0 |

The test of which end goes failed there in 6 of its 10 shapes.

## Costs

- Each message that a rank sends tests whether a table is empty. For ten minutes after a lost link it looks its receiver up there.
- A link that is used for bulk after one loss, or for small messages after two, costs three small probes by hops and one of 12 KiB, with their answers.
- A detour doubles the bytes that its messages put on the network. While in use it carries 12 KiB each way every 2 s.
- After a link is mended, its messages may take the hop for up to 128 s more.
- Calls can still fail while the fault is being found. TCP takes 2 s to give up a connection that is open, and the check 0.3 s.
- A detour has one hop. Two ranks that no third reaches are as good as partitioned.

## Where neither end can go

In a job of three nodes, or of four while one leaves, no complaint helps (bugs 2720 and 2722).

| Option | Outcome |
|---|---|
| Rounds always take the detour | Not built. Nobody would complain, and every job's writes could come to depend on a hop. |
| They take it once a complaint has gone unanswered for a time | Not built. A verdict on large packets may take 10 s, so keys would stop for longer than that. |
| The primary moves to the third node | Not built. It does not help a hand-over from one end to the other. |
| The accuser weighs its complaint by the council's own rule | Built. It needs no timer and no new message. |

## Ways that deliver, but too late

A link that loses 12% of its packets, or a hop of 10 Mbit/s, passes a probe of 12 KiB (bugs 2721 and 2724).

| Option | Outcome |
|---|---|
| Judge by TCP's count of lost packets | Not built. It says nothing of a slow path, or of a hop's far half. |
| One probe as large as the call | Not built. Calls mostly run out of time under overload, which it would add to. |
| Many laps of one probe, against another hop | Built, as `WayRace`. A rank runs one race at a time, with 24 KiB in flight. |

- At first the rival had 50 ms for its small probe. A burst of gets on full links then sent 1.005 times its data, where a test allows 0.984 (simulated). It now has 12.5 ms, so no race runs on a full or a long path.
- At first a link that had lost was tried again by a race alone. A cut link can lose one too, and an idle job then sent 7 MB in 20 s (simulated). A single probe must now pass first.
- A hop that had won and then died kept its detour until a view said so, and that could stop the council itself: [bug 3923](bugs/3923-dead-hop-stops-council.md).
