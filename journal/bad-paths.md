# Cut links, half-broken nodes, and return on proof

Supersedes the hold-off and the settling of cut links in [detector.md](detector.md). Figures are simulated unless they say real: 32 nodes of 2 ranks in 4 chassis, 4 seeds.
Real runs have 16 one-rank nodes in network namespaces, with nftables and `tc`. "Without" means that one rule was switched off in a throwaway build.

## The problem

Each primary settled a cut by itself: it accused the follower, or itself if that was its second cut. So both sides of a cut lost ranks, ranges fell below the floor, and a
rank that a range needed was let back at once, to be accused again. A node that answered small probes was never suspended, whatever it did to large writes.

| Fault | Before | After |
|---|---|---|
| Two chassis cut from each other for 20 s | 196 to 242 views; stalls of 7 to 14 s | 2 views; 1.8 to 1.9 s |
| The same for 12 s, real | 36 changes of standing; 7.5 s | 1 change; 1.2 s |
| 12 random pairs of nodes | 32 to 60 views; up to 18.7 s | 1 or 2 views; 1.5 to 1.7 s |
| The same, real | 20 changes; 7.4 s | 1 to 3 changes; 1.8 to 2.7 s in five runs, 3.65 s in one |
| A node drops large packets, inbound | Never out | Out after 1.7 to 1.9 s |
| Outbound, where only its own ranges' writes show it | Never out | 1.7 to 4.4 s |
| Inbound, real, with 5 large puts a second | Never out | 2.3 to 2.8 s for 64 KiB; 3.6 and 4.9 s for 1 MB from the start, before the last changes |
| Its link falls to 20 Mbit/s under 8 MB puts | Puts fail for as long as it lasts | Out after 4 to 10 s, once 16; real, 3.0, 6.2 and 6.3 s |

Times count from the fault, and include the wait for a write that meets it. The last row misses its target of 3 s, for the reason under "A full port is no bad path".

## What each rule gains

| Without | Result |
|---|---|
| Proof before a return | Two chassis: 41 to 55 views and stalls of 10 s. Large packets: 11 to 14 views, and the node is back while still broken |
| Taking a whole domain when most cuts lie between two | The same with 4 chassis. With 5 or 6, fewer nodes go, and calls to the rest of that chassis take 0.8 s for as long as the cut lasts |
| A retry through a third domain | Chassis that share no range suspend nobody, and calls between them stall 1.7 s and some fail; with it, 0.8 s and none |
| A run without stalls after a relapse | No change for starved nodes, which the detector now waits for. It stays for faults that come and go, which no probe shows |

## A test with a control, not reports alone

The plan was passive: a write names the follower that held it up, and reports from several nodes are evidence. Three things spoke against using that alone.
A block goes through its followers in a chain, so all who come after the slow one are late too. A job that writes one key has one reporter. And a
return needs an active test anyway, with some measure of "a useful rate" that holds on links of 10 Mbit/s and of 25 Gbit/s.

So a write only raises the doubt. The primary sends one probe to both the follower and a third node, which gives the measure, and asks that node for a second opinion.

What went wrong on the way:

- **The broken node accused the others.** A large message that is stuck holds up the small ones behind it, so to a node that drops large packets each partner seemed cut, and three
  healthy nodes went in turn. Now a complaint needs the control's answer, and a rank whose control answers only small probes asks to be tested itself.
- **A slow node was suspended for silence, and came back on one probe of 12 KB.** Every return now tests the rate, once for a node.
- **A connection that had died during the fault lost the probe of the return.** A step is repeated after a prompt break.
- **A dead follower would have cost two bulk dials for each primary**, in the failure where that hurts most. Nothing large is sent until someone has heard the suspect.

## A full port is no bad path

The first version (a055044) had a slow node out in about 2 s. On 32 real machines it also suspended 120 healthy ranks, all on one machine that was short of processor time. They passed the test
once they were idle, came back, and went again. To one flow, a port that is full of small calls and a port that is narrow look the same.

They differ only in what they do when no block is under way. So the rate is tested only after a block was held up, and only after three prompt small probes in a row; and a late probe is repeated before it counts.

| | First version | Now |
|---|---|---|
| 1,024 ranks, one machine's port over capacity: healthy ranks suspended | 48 to 64 | 0 |
| 5% of messages resent by TCP | 32 to 65 | 0 to 1 |
| 20 Mbit/s: out after | 1.9 to 5 s | 4 to 10 s, and once 16 s |

Blocks that keep coming keep the narrow link's queue full, and that is the delay. Measuring the gap between two packets of a burst would show the link's rate through any queue, but at
20 Mbit/s that gap is 5 ms, which a starved machine fakes. It was not tried.

Under overload TCP backs off for seconds on a path that is sound. Five of 3,000 seeds of `--overload-alone` took that for a bad path. Waiting 16 of the test's slowest round trips left three,
and calling no path cut while it delivers bytes left one, seed 2957.

## Nor is a port that loses packets

At 8,192 real ranks, five starved machines dropped packets at random, and 198 views settled disputes that were none, often against the healthy end. That fed a collapse.
One lost segment is 200, 600 or 1,400 ms of silence on one link, so no wait tells loss from a cut. Other evidence does: a cut now needs a third node that exchanges a full probe with
the suspect with no resend, and lost large packets need small probes that all came through. While suspensions keep coming, tests also rest longer and judge later.

| 4 of 32 nodes lose a share of their segments for 20 s: disputes settled in 4 seeds | 10% | 20% | 35% |
|---|---|---|---|
| Before | 0 | 3 | 12 |
| With one clean exchange as the evidence | 0 | 1 | 0 |
| With five to ten small probes, the asker's own port checked too, and the longer rests; in 12 seeds | not run | 0 | 2 |

A node that drops large packets is now out 0.5 s later, as its partners' own links are stuck and they wait for the third node's word.

Under 2.5 times the load, seven such reports between two starved machines passed for a cut between their chassis, and a whole one was suspended. At 8,192 ranks three went that way. It now takes half of each chassis.
And a node with a single cut is spared if the other end was lately suspended, or is called slow.

## Left open

- A node that keeps losing packets at random now stays in unless it falls silent, and its ranges are slow meanwhile. Taking it out once, and keeping it out, would be better than either that or flapping.
  A relapse is remembered for only 20 s, and a starved real machine relapsed after 33 s.
- A node is found out only by a write that it holds up as a follower. A test at start-up would find a wrong MTU sooner, but cold links make it the worst moment for a verdict.
- A cut between two nodes that share no range suspends nobody, and each call across it first waits 0.8 s. Routes do not remember it.
- Complaints are gathered for 200 ms. With few writes they come further apart, and the council may take one end and then the other. That was the real run of 3.65 s.
