# Flow control: a window at the origin, and blocks that are pulled

## The problem

Nothing bounded the work inside the store. With no node failing, 2,000 puts of 16 KB from each of 8 ranks on links of
100 Mbit/s kept small puts failing for 18 to over 150 s. In an open loop at twice the capacity, goodput was 0 to 25%. The loop
was always the same: queues delay heartbeats, ranks are suspended, new generations and timers resend, and queues grow.
The simulator reproduces it since it has queues that drop ([simulated-network.md](simulated-network.md)).

The design is in [the architecture](../docs/contributing/architecture/flow-control.md), and the results in [overload.md](overload-0.4.0.md).
[admission-rivals.md](admission-rivals.md) has the designs that it was measured against, and
[callers-under-load.md](callers-under-load.md) the part in front of it. Figures here are simulated unless they say real, and most are one run.

## The window

**Why the delay of whole calls.** It is the only signal that covers the origin's port, the primary's, the followers' and their processors.
A window for each destination would control nothing in a large job, where each has at most one call.

**Why the target rises as the window falls.** With a fixed target, any delay that the rank does not cause closes the window
altogether. With a target of 10 ms x sqrt(2 MiB / window), it settles where the two meet. Ranks that share a queue also
get like shares with no additive step, and the queue grows only with the cube root of their number.

The 2 MiB trades a light caller's latency against little else. At twice the capacity on 1 Gbit/s:

| Window that aims for 10 ms | Goodput, 8 x 1 | Light p99, ms | Goodput, 8 x 8 | Light p99, ms |
|---|---|---|---|---|
| 2 MB | 10,816 | 26 | 14,027 | 38 |
| 4 MB | 10,940 | 31 | 14,354 | 46 |
| 8 MB | 11,068 | 42 | 14,501 | 59 |
| 16 MB | 11,259 | 55 | 14,624 | 71 |

We had expected goodput to need the longer queue. It does not: the busiest node is the limit.

**Overdue flights leave the window** and count against their range. Otherwise a silent range would hold the whole window until
its failover. This, and a window under one call, replace the retry budget: a rank that hears nothing sends about one call each 0.8 s.

**Numbers are drawn when a call first leaves.** A range forgets an origin's results below the lowest open number. If a call
kept the number that it got when it was queued, each range would keep all results of the last 1.6 s.

**Oldest first, not newest first.** Newest first starves the oldest calls of a deep closed loop, which would all have been in time.
Skipping calls with too little time left gives the same goodput.

## Blocks

| Option | Why not |
|---|---|
| Origin sends to all holders, or a tree of whole copies | By arithmetic 2.2 s and 1.7 s for 64 MiB on 1 Gbit/s. Only pieces fit the deadline. |
| The origin's window clocks pieces through the chain | Gets of one hot block would lose their tree. Not built. |
| Credit on the byte stream, in the link layer | A value cannot be dropped in mid-frame, passing it on early needs more, and the TCP driver and the simulator would each have the logic. Not built. |
| **Offer, and pull in pieces** | Chosen. It is in the deterministic core, and one path serves puts, staging, answers and repair. |

A pulled value costs a round trip, so one that the origin's window covers still goes whole. Pieces are received in place and
hashed once, as part of the whole. A real put of 64 MiB on 1 Gbit/s takes 0.63 s, where one transfer is 0.56 s.

A late write needed no new kind of answer: the primary orders it as its own settle, and so `Unavailable` is replicated and certain.

## What went wrong on the way

| Seen | Cause | Now |
|---|---|---|
| Real: one put of 64 MiB in four took 1.28 s | Its origin was also a follower, and pulled its own value back | It is left out of the chain |
| 64 ranks, 8 MB puts: goodput 8 a second of 28, and 12 unknown | Two blocks from each origin are too many for any to finish | A rank whose block was late spaces the next out: 18 to 22 a second, none unknown |
| That gap then shut large puts out for 493 s, after one late put of 40 kB | It was kept for each byte, and never faded. An independent check found it. | It is a time, at most 10 s, and a quick success closes it |
| A long wait for a large value failed after 1.6 s | Every offer had a call's deadline | A wait's has the wait's |
| Real: a huge batch of gets took 1.9 times as long as small batches | Equal deadlines were ordered by sender, so all receivers turned to one sender | Random order: 0.9 times |
| Real: 8 MiB gets on loopback were 10% slower than before | Pieces of 1 MiB had left the cache when they were hashed | 256 KiB: 1,733 a second against 1,598, and 1,766 before |
| Real: 8-byte puts at twice the capacity on loopback kept 34 to 37% | 131,072 queued calls miss the cache. The profile was flat. | Under lasting overload the queue is short, and callers wait: 70% |
| Real: calls of 2.05 to 2.29 s on 18 ranks that share a core, beside a submit of 131,072 calls | We had removed the margin for expiries, which had covered this. An independent check found it. | A rank with a crowd of unsent calls gives up 0.4 s sooner: at most 1.65 s in six runs |
| Seeds: transfers that never ended | A lost pull on a link that stayed open; a source that had been replaced | The answer to an empty pull rewinds; four silent backstops end it |
| Seeds: reads refused in a calm job | Estimates outlived their overload, or were too gloomy on long paths | They fade, and a block gives way only to one with a better chance |
| Real: 2 of about 630 calm puts of 8 MiB failed in one run, with every core busy | Not reproduced. Probably one hiccup shrank a follower's window, and it judged the block hopeless. | The time that whole blocks have taken caps that estimate |

Two ideas for the slower large puts on loopback changed nothing that three runs could show: shrinking only after two late rounds, and
smaller pieces. They use about 10% more processor time than fan-out of whole values did.

## What a calm job pays

`holdfast bench --seconds 1.5` with 32 ranks, alternating with `ebc0968` on a quiet 32-core machine; calls a second, lowest, median and highest of three. The goal was at most 5% slower.

| Calls | `ebc0968` | `6834fdc` | Medians |
|---|---|---|---|
| Small, one at a time | 161,867, 195,748, 208,726 | 190,784, 201,873, 206,185 | +3% |
| Batches of 32 | 919,262, 948,189, 993,352 | 957,300, 997,624, 1,015,737 | +5% |
| The same on 64 ranks | 328,059, 349,580, 350,461 | 329,249, 337,935, 345,928 | -3% |
| Batches of 256 | 1,675,420, 2,252,397, 2,722,466 | 2,529,041, 2,602,310, 2,864,556 | +16%, within the noise |
| Puts of 64 KiB | 52,196, 52,299, 54,211 | 51,330, 53,105, 55,268 | +2% |
| Gets of 64 KiB | 174,699, 187,185, 187,768 | 179,200, 184,889, 188,434 | -1% |
| Puts of 1 MiB | 3,811, 3,822, 3,976 | 3,614, 3,629, 3,701 | **-5.1%** |
| Gets of 1 MiB | 18,138, 18,199, 18,503 | 15,989, 16,955, 18,010 | **-7%** |
| Puts of 8 MiB | 419, 424, 442 | 412, 420, 448 | -1% |
| Gets of 8 MiB | 1,777, 1,834, 1,865 | 1,656, 1,759, 1,863 | -4% |

## What was not built

- **A new generation still ships its whole tail.** The windows bound the tail now, and through a failure at peak the job sent at most 1.12 times the bytes needed.
- **A lane for membership** was built and lost; see the rivals.
- **Exactly-once records and view images** still go unpaced on the small lane, and repair keeps its set rates above its window.
- **Fewer constants.** The retry budget, the origin's round-trip estimate, the margin for expiries, the hold on copies and
  the staging's lifetimes are gone, and the resend timers of origin, hop, staging and copy are one backstop. But the library grew by
  about 1,750 lines for the window and transfers, and 1,100 for callers, guests and memory. The detector's and council's estimators are untouched.

## Open

1. **Healthy ranks are still suspended on very narrow links.** `holdfast sim --overload-alone` failed 14 of 3,000 seeds, 12 of them by a
   suspension. Its links carry 5 to 100 Mbit/s. In the seven that we read, most nodes had two or three ranks, and either all ranks' first windows met at one node, or links
   slowed fourfold at once. A quarter of the first window gave 13 failures; with a quarter of the target's scale too, 8; with a longer wait before
   accusing a follower that is heard from, 12. So it is not tuning. Next we would have a watcher remember how late each
   rank's heartbeats have lately been. That search is therefore not part of the default one. On real links of 100 Mbit/s with a 500 ms queue, a burst of gets suspended a rank in 3 runs of 5.
2. **A hot range in a job with hops is still an outage**, as each of 1,024 origins may send one call. Credit between hop and primary ends it: commit `fdcdfb4`, removed in the next. It needs
   tests, and a run on real processes.
3. **Whole values down the chain too** (`53e2643`, removed in the next) gained 15 to 40% on real links of 1 Gbit/s. What it costs a calm job is not measured.
4. **Readers of one large block share its sender's port**, and all can be late. `tests/promises/run.py wanted_block` fails, as it does at `ebc0968`.
5. **A path that is 20 ms longer than the others** is taken for a queue, and moves 6 MB/s. The test of a follower that is a view behind lags it by at most 5 ms for that reason.
