# All writers end up at the slowest crew

Adds to [room-for-blocks.md](room-for-blocks.md).

## The problem

[16,000 real ranks](full-job.md#16000-ranks) stored blocks at 22 GB/s. After a minute the job had a sixth of that speed, and some puts had failed for 120 s.
The median machine was then three quarters idle. The busiest were machines 9, 29, 49 and so on, which hold the same four crews.
One of them exchanged 30,000 packets a second each way, and took in only 2 to 5 MB/s.

Each writer puts one block at a time, on a random key. So once a crew is slower than its share of the load, writers collect there, up to 20 or more for each of its ranges.
A primary began as many blocks as its memory allowed, which was all of them. None ended in time, and their offers, dials and repeats used up the crew's processors.
A job of 4,096 ranks has a quarter as many writers to collect, and had stored faster for each machine with no harm. No simulation had slow processors and that many writers together.

## The rules

1. In a job whose ranks cannot all be linked, which is over 192 by default, a range takes blocks from two nodes at once. The others wait at the primary, where they cost one message a try.
   The oldest goes first, and a repeated put keeps its age.
2. A slow scatter becomes whole copies only if no other node is writing to the range. That fallback is for a lone writer on a slow link. Here it would triple what such a block costs the slow crew.

## Options

Simulated seconds for 1,000 ranks to put one block each on one crew, with processors so many times slower than a server's. One run each.

| Nodes at once | Rule 2 | 100 times | 250 times | 400 times |
|---|---|---|---|---|
| Any | No | 5.0 | **None stored in 40** | |
| 8 | No | 3.5 | 23 | |
| 4 | No | 3.8 | 14 | |
| 2 | No | 5.0 | 14 | |
| 4 | Yes | 3.8 | 16 | **5 stored in 40** |
| 3 | Yes | 4.0 | 15 | **418 stored in 40** |
| **2** | **Yes** | 4.5 | 16 | 38 |

I began with four, from the number of links that a keeper has to spare. That reason was wrong: the simulator charges no processor time for a dial, and collapses all the same.
Two is up to a third slower while a crew copes, and is the last to collapse.

Rule 2 gains nothing clear beside rule 1. It stays for jobs to which that does not apply: by itself it took 500 writers from 3.0 to 1.8 s, and from 2.8 to 2.0 times their bytes.

| Not built | Why |
|---|---|
| The limit in small jobs too | They have few ranges, so two slow writers would often hold one up. They also have at most eight writers for each range of a crew |
| A limit that adapts to the blocks' times | It would save the cost below. It could not have been tried on real machines |

## The cost

Calm bursts of 512 simulated ranks, in seconds without and with rule 1:

| Blocks | 1 Gbit/s | 10 Gbit/s |
|---|---|---|
| 1 MiB | 1.15, 1.18 | 0.24, 0.26 |
| 8 MiB | 2.22, 2.26 | 0.22, 0.23 |

With 8 MiB on the slower links, 15 of 1,024 puts needed a repeat instead of 2. Beside two nodes of a tenth of the speed, 33 blocks were left after 4 s instead of 31.

Two failing writers could also hold both places. Slow nodes therefore now share one ([bug 1857](bugs/1857-two-slow-nodes-hold-both-places.md)). The other figures on this page predate that. With it, the last row of the options is 5.0, 15, and 971 stored in 40.

## On the real machines

The same 500 machines, asked for the same 22 GB/s. One run each, the second with both rules.

| | Before | After |
|---|---|---|
| MB/s into the median machine after 30, 60 and 90 s | 62, 37, 12 | 82, 85, 76 |
| Views that suspended ranks in the first two minutes | 36 | 15 |
| Result | Puts failed for 120 s | **2.4 TB stored in 118 s** |

The first run also touched the machines' memory for the first time, which may be what slowed that crew to begin with. So the simulation is the cleaner evidence.
There was no machine time left to audit the 2.4 TB.
