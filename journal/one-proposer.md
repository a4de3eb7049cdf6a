# One proposer, few views, and one copy for a node

Supersedes the rotation of proposers and the pace of views in [membership.md](membership.md). Figures are simulated unless they say real.
"Without" means that one rule was switched off in a throwaway build, with all the others on.

## The problem

A petitioner turned to another seat every 80 ms, and each seat that it reached proposed. Ballots were repeated from 40 ms on,
whatever the round trip. On a full link each repeat lengthened the queue that had caused it.

It took a while to see this. With 16 one-rank nodes on links 80% full, and a chassis that returns after 20 s, nothing goes wrong at
1,000 or 2,000 packets a second: TCP merges small writes once a queue forms. The storm needs a round trip above the 80 ms, so
packets that take 5 to 7 ms each. `tests/sim/bad_links_test.cpp` uses 150 a second.

| The return, 4 seeds | Stall | Ballots outbid | Healthy ranks suspended |
|---|---|---|---|
| Before | 2.8 to 12.8 s | 172 to 383 | 0 to 2 |
| The chair and repeats that follow the round trip, alone (3c0ef4c) | 0.7 to 0.9 s | 0 to 5 | 0 |
| With the later changes to the detector | 0.6 to 0.8 s | 0 | 0 |
| That, without the chair | 0.5 to 1.0 s | 0 | 0 |
| That, without the slower repeats | 6.3 to 13.2 s | 42 to 206 | 0 to 1 |
| That, without either | 2.8 to 5.0 s | 140 to 226 | 0 |

Real processes, on links shaped to 200 packets a second and 68 to 77% full: 10.7 s and 1,078 errors in one run before; 0.6, 0.8 and 0.9 s and no error after.
At 400 packets a second, 0.74 s became 0.32 s.

**The repeats are the gain, and we had expected it of the chair.** Once a petitioner waits four round trips, it seldom reaches a second seat. With 3 of 64
nodes killed at a round trip of 100 ms, suspension takes 0.57 s with the chair, and without it too in three seeds of four (0.82 s in the
other). The chair stays for the time before a petitioner has learned its round trip, and for a slow seat that only the other seats can see:
with votes held for 400 ms, one seat proposes.

Those links at half speed for 10 s never suspended anyone, before or after, in the simulator or on real processes. Calls fail while it lasts (a stall of
4 s, real), and none that begins after its end does. The stalls of 14 to 44 s that had been reported were not reproduced.

## The chair

A seat refers its requests to the first earlier seat that is up, is not accused, and answers within 80 ms and two round trips.

| Option | Verdict |
|---|---|
| The seat answers each petitioner | Not built. Directly, every rank would contact it; through the hops, each would have to keep its senders |
| **Petitioners still try the seats in turn, and seats refer** | One more message, on links that are open. Petitioners need no new state |
| A seat counts as answering if it answers probes | Wrong: it may hear the second seat and no quorum. So a seat gives no receipt once its ballot has waited 0.5 s |
| The chair skips the first phase of Paxos | Not built. It saves one round trip, but a change would be drafted before a quorum has shown that it is there, and might be adopted long after |

An accusation is dropped when its suspect has not been named for two of the slowest repeats. That replaces a life that doubled at each expiry.

Two mistakes, both from answers that had waited out a pause or a cut, and so raised the estimate of the round trip to 2 s:

- Four times that made a petition wait 8 s. What a wait adds for slowness is now at most 1.6 s, and such a receipt is not counted.
- A fetch waited that long for the broadcast, so a returning rank stayed behind: a stall of 1.7 s where it had been 0.1 s. Only the very next view is waited for, for 8 to 100 ms.

## Few views

Most views were promotions that trickled in, each of which got the next free view. Now requests that suspend nobody wait for
a share of a spacing, which is 0.5 ms for each rank and at most 1 s.

| 2,048 ranks: a chassis cut and back, a pause, 5% killed and restarted | Views | Ranges below the floor serve after | Full copies after |
|---|---|---|---|
| With the spacing | 31 | 152 ms | 3.25 s |
| Without | 248 | 43 ms | 2.25 s |
| Without room for promotions beside suspensions, spokesmen, or the wait before a fetch | 31 | 152 ms | 3.25 s |

On 32 real machines the same faults took about 570 views before, and 71 with the first spacing, together with that hour's changes to the detector and repair. Of those, 25 came
in the 2 s after the kill, so promotions of ranges that cannot serve are now spaced too. That is the price in the table's second column.

Room for 256 ordinary promotions in a view that suspends gains nothing here. It only ends their starvation while accusations never cease.

## One copy for a node

The broadcast skips the buckets that hold no spokesman, a node's first rank that is up, and the spokesman hands the view on. A view now crosses
the network about once for each node (at most 1.125 times in the test), where it did for each rank. The stall does not change: 21.4 against 21.5 ms after a kill of 5% of
2,048 ranks, and 220.8 against 220.5 ms for a silent chassis. The busiest seat sends 7% fewer messages in that second. So it saves bytes for large changes, and nothing that a user sees yet.

A tree of nodes was not built, as it would need links of its own. A silent spokesman costs its node one heartbeat, from which the others learn of the view.

## Pages

An image, or a long history, went out as one message on the lane of the heartbeats. Both now go in pages of 16 KiB, one at a time. The source keeps an
image while it is read, since pages cut from its current view would never add up in a job that keeps changing. A single change is still one message.
