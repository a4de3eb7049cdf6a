# Seeing what is wrong

## The rule of safety

**A report counts each process that answered exactly once, and no other.** Watching changes no key and no view.

| Through | What holds | Test |
|---|---|---|
| A kill or pause of any rank, also one that gathers | Every other rank is still counted, once | `sim/survey_test`, at every message of a survey |
| A repeat | A late answer is dropped, as only ranks that are missing are asked again | The same |
| A restart or a restore | No rate spans two sets of processes, and no Prometheus counter falls within a job | `command/health_test` |
| Any key or name | It stays text, on a terminal and in a label | `users/test_watching.py`, with `promtool` |

`holdfast erase --prefix` is `erase_prefix`: it erases only the versions that it saw, so it may be killed, paused or repeated. It refuses an empty prefix.

## The problem

A model that tried Holdfast as a lab would stopped one node for 60 ms in every 63. Reads fell from 569-765 to 230-252 a second, and in three tries nothing named the node.
A key with 80% of the calls showed nowhere. Prometheus got 46 gauges, none by node, and with no help texts. The runbook said to erase keys, and no command did.
`status` asked all ranks through one.

## Gathering

The asker cuts the job into groups of up to 128 ranks, node by node. The first rank of each asks the others through the buckets, and sums their figures by node.
Those that are missed are asked through other gatherers, and last one by one. So "not answering" means what it did, and the gatherers keep no state and repeat nothing.

`watching_bench 2000 8`, **simulated**:

| At 16,000 ranks | Messages | At the busiest rank |
|---|---|---|
| Asking each rank, as before | 63,494 | 15,999 messages, 1.55 MB |
| A survey, with keys and the probes below | 119,762, of which 56,000 are probes | 392 messages, 0.54 MB |
| 80,000 calls, a fifth of them puts | 615,418 | |

`top` surveys every 2 s, and probes follow every second survey. That is 46,000 messages a second, or 0.8% of those of 750,000 calls a second. With probes after every survey it was 1.04%.

Not built: figures pushed up a standing tree cost a job that nobody watches, and need repair. A deeper tree saves little, as the busiest rank's bytes are the rows of the nodes.

## The slow node

| Signal | Why not |
|---|---|
| The latency of each node's calls | A slow follower slows everybody's |
| The detector's hold-ups | A late chain blames all its followers alike, and an idle job has none |
| The survey's own round trip | One sample, which includes the hops and the gatherer |
| TCP's round trip | Ranks make it delay acknowledgements on purpose, and a stopped process still acknowledges |

These were ruled out by reading the code. Instead each node measures itself after a survey: seven times, from when a probe was *due* until the first of two other nodes answers.
Timing from the send would miss a node that stutters, as it sends only while it runs. The median is compared with the job's by the detector's own rule, four times plus 5 ms.
A node that the detector has already suspended is named from the view. A narrow link shows only while it has a queue.

## The hot key

Hops merge reads, so a primary sees few of a hot key's. Keys are therefore counted where the calls are made.

- Hashing every key into a sketch would cost each call. One call in N misses a quiet job. The first call after a timer always picks the first of a burst.
- So one call is drawn from each 16 ms, with equal chances, and stands for all of them.
- At the brief's load a rank makes 47 calls a second, and sees a key with 2% of them about twice. Passing on each rank's busiest keys would lose it. Lists are thinned by systematic sampling instead, which has no bias.

## Cost, and time to name

| Measured on 3 cores of a machine that was building | |
|---|---|
| All counting of a call, at 50, 10,000 and 1,000,000 calls a second of one rank | 32, 6.1 and 5.3 ns; at idle priority 90, 14 and 22. The cheapest call, with no network, takes about 3,000 |
| An idle rank of 64, in µs of processor a second, three runs | 2,232, 2,044, 2,005 |
| The same under `top` | 2,448, 2,293, 1,974: at most 0.025% of a core more |
| The same at 20 surveys a second | 5,231, 5,013, 4,503: 125 to 150 µs a survey |
| Until `top` names a stuttering node, a hot key, a full node | 2.0 to 2.1 s each, in three runs. A slow node can take 6 s, if probes have just ended |

`bench/watching.py` gives the last four rows.

## Prometheus

Counters summed over the job would fall when a rank dies, and Prometheus would read that as a reset followed by a burst. They are by node, with a label that names the set of processes.
`promtool` refuses microseconds in a name, so two gauges were renamed.

## Snapshots, and erasing

`du`, `scan` and `get` use the reader behind `open_snapshot`. On 505 MB in 500,500 keys, from the page cache, `du` took 0.14 to 0.23 s and `scan` 0.45 to 0.53 s.
Both read every byte in one thread, so 4 TB would take 20 minutes or more. Skipping large values would be far quicker, but only the hash of a whole file ties it to its manifest, so that was left.
`erase --prefix` took 0.5 s for 500,000 keys on one rank.
