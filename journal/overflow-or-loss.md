# Telling a queue that overflows from a port that loses packets

Continues [lossy-nodes.md](lossy-nodes.md). All figures are simulated.

## The problem

Overload alone suspended healthy nodes in three ways: bugs [116](bugs/116-overload-suspends-or-leaves-unknown.md), [1852](bugs/1852-short-queue-suspends-half-speed-machine.md) and [1060](bugs/1060-overload-collapses-with-weak-machines.md).
We printed the evidence behind every complaint. Of the seeds 1 to 26,000 of `--overload-alone`, nine suspended a rank.

| Seeds | Evidence | Cause |
|---|---|---|
| 7394, 10187, 18473, 23489, 24471 | The path lost 12 to 29%, and the link carried a quarter of a peer's rate | A primary sends 16 KB to four followers through a queue of 25 KB. Bursts overflow it, TCP backs off, and the link idles |
| 20693 | Probes waited 0.3 s in all, while the link carried 44 KB/s | They waited behind bytes that the node had counted before it answered, so those fell outside the span that was judged |
| 7378, 16361 | A node had a quarter of its controls' rate | It had. Half of the nodes or more were slowed, and the controls were among the others |
| 13357 | The same | Four of 13 nodes were slowed for 36 s, and one was suspended twice |
| The test of 1852 | A sixth of the packets lost, at 3,000 a second | The machine was at its limit of packets, half of its peers'. Its packets counted as 1,500 bytes, and the peer's trial sent 60,000 in each |
| The test of 1060 | Waits of 0.4 to 1.1 s, at exactly 500 packets a second | The same. Packets counted in full only up to a wait of 0.4 s, and never for a node that lost some |

**A wrong guess** was that the rate could tell loss from overflow, by a trial of the suspect. A lossy port is not narrow, so a lucky trial clears it, and a trial on a short queue overflows that too.
What differs is *which* packets are lost.

## The rules

| Rule | Reason | Gain by itself |
|---|---|---|
| A path that loses is probed, one packet at a time. 32 prompt answers in a row clear it for 2 s | A bad port loses any packet. A queue that is mostly empty loses only those of bursts | The first row's five seeds pass |
| On a tunnel, a lossy node's packets count in full if under a quarter of its probes were prompt, and it loses only on the way in, or most probes take over 0.4 s | A full port drops what comes in, and can answer the rest | 1852: from 30 of 30 seeds to 0 of 16 |
| On a tunnel, packets also excuse a queue of over 0.4 s, if the peer met its own limit at about as many | A link that is narrow in bytes may pass far more small packets than a peer passes large ones, and must still go | With the rule above, 1060: from 28 suspensions to 0, in three seeds |
| A stall is a timeout before a *prompt* answer | It was one before any answer under 50 ms, which a short queue gives too | Not measured alone. It gave 1852's last complaints |

## Telling the full port from the lossy one

Two tests differ in little. In one a machine of half speed overflows a queue of 10 ms, and must stay. In the other it has 100 ms, also loses 15% at random, and must go.
Both lose 16% of what is sent to them, and carry 2,800 to 3,000 packets a second. Cells are the seeds of 16 that pass.

| A port counts as full if | Stays | Goes |
|---|---|---|
| Never, as before | 0 of 3 | 16 |
| Few probes are prompt | 14 | 11 |
| Few are prompt or take 50 to 200 ms, which is a queue that flow control keeps | 7 | 15 |
| Few are prompt, and some take under 50 ms or under two take 50 to 200 | 15 | 9 |
| **Few are prompt, and it loses under three packets on the way out** | **16** | **16** |

Three tries went into round trips before we drew their distributions, which overlap almost wholly. The way out loses 2% in the first test, and 13% in the second.

## Tried, and not kept

A late node got its own trial if the bytes just before its late answers could clear it. Seed 20693 then passed. But a short trial clears a node that stops for 100 ms in each 200:
it stayed in for over 5 s in 2 of 24 seeds, and in none without that rule.

## Costs, and what is left

- On a tunnel, a port that is full *and* loses at random on the way in alone is left to the survey. So is a link whose bytes are 1/200 to 1/900 of its peers', if small calls alone fill it: there its packets acquit it. Neither was tried.
- In the job of 1060, the false suspensions had ended the overload. It served 858 calls a second in the eighth second with them, and now serves about 20. That is [bug 1060](bugs/1060-overload-collapses-with-weak-machines.md).
- Where half of the nodes have a quarter of the others' speed, one may go. Telling that from one slow node needs a trial of most peers, not of two.
- On real TCP, later traffic repairs a lost probe within a round trip. A path of over a thousand messages a second could so be cleared though it loses packets.

## What a model testing noise found

These are real processes: 12 nodes on links of 1 Gbit/s with an MTU of 60,000, under recorded small calls. No answer was wrong. Cells are the seconds until the node was suspended, in one run each.

| One node's fault | Calls a second, of most ranks | Before | Now |
|---|---|---|---|
| It loses 25% on the way in | 60; 400 | 2.5; 2.2 | 2.4; 2.2 |
| 40% | 60 | 2.3 | 2.4 |
| 25% on the way out | 60; 400 | 2.7; 2.6 | 2.1; 2.7 |
| 3 Mbit/s, and 15% on the way in | 60 | 3.9 | 2.5 |
| 3 Mbit/s, with a long queue; a short one | 400 | 4.4; 2.8 | 2.4; 2.5 |
| 1 Mbit/s, with a long queue | 60 | 8.4 | 8.3 |
| With a short one | 60 | 5.0 | **Not in 12.** The others' longest stall was 0.12 s |

A witness's early word that it hears the suspect does not slow the failover of a paused rank. The median of ten was 0.267 s before and 0.265 now, and with two ranks a node 0.265 and 0.256.
