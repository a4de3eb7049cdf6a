# Large values: fan-out or a chain

## The problem

With 5 copies a primary sends each block four times. A chain, in which each follower passes pieces
of 1 MiB to the next as they arrive, sends it once from each node. Commit `2191488` is the chain,
and the commit after it goes back to fan-out.

## Numbers

Eight 4-core virtual machines with one rank each, 5 copies, puts only (`holdfast bench --in-job
--gets 0 --skew 0`). Three alternating runs of each; the range is given. The runs at a low rate have
only about 10 to 25 puts each.

| | Fan-out | Chain |
|---|---|---|
| Every rank puts 8 MiB blocks flat out, MB/s | 136 to 172 | 142 to 154 |
| The same: CPU a put | 30 ms | 31 to 39 ms |
| Lone 8 MiB puts, links limited for each stream: median | 203 to 298 ms | 220 to 289 ms |
| Lone 4 MiB puts, each node capped at 400 Mbit/s: median | 453 to 520 ms | 273 to 361 ms |

## The choice

Fan-out. The chain wins only where one block is alone on a network that is limited at the node's
port, and there by about 1.7 times. Tidewater writes its blocks in bursts from all ranks, where every
port is equally busy either way and the two tie. At 25 Gb/s the lone block's loss is about 8 ms by
arithmetic. The chain costs a copy at every follower, needs links between followers, and turns one
slow follower into a delay for those behind it. We did not measure the chain through a failure:
either way the generation changes and the origin sends the block again.

## What went wrong on the way

The first version sent a block again when no answer had come in 1.1 s, at the origin and at the
primary. The simulator showed a collapse on slow links: the second copy queued behind the first, so
the lane stayed full for seconds after every call had expired. TCP loses nothing without breaking
the connection, so large values are now sent again only when a link is lost or a view changes. A
primary also keeps at most 16 MiB out at once and queues the rest itself, where a block whose call
has expired can still be dropped.

An independent check found that followers kept the staged value of a refused write (a conflict, or
`full`) until it timed out: up to 890 MiB on a 128 MiB budget, just when memory was short. Any entry
now frees its staged value, and a `put_if` that already conflicts is not staged at all.

## Measured again, with values that are pulled

Since `1cfbcb4`, a value beyond its credit is pulled in pieces through a chain of its holders, and one within it goes whole from the
primary to each follower. We built the opposite of each half. Simulated figures are medians of 3 seeds of `holdfast sim overload`; real ones are the range of
three alternating runs of `bench/overload`. Jobs are 8 nodes of one rank on 1 Gbit/s, and loads 2 to 4 times the capacity, unless a row says otherwise.

### Fan-out for pulled values

In `d1832d2` every follower pulls from the primary, from the moment that the value begins to arrive there. `cbe8c49` removes it.

| Simulated | Chain | Fan-out |
|---|---|---|
| A lone put of 64 MiB | 0.67 s | 1.21 s, or it fails |
| A lone put of 8 MiB | 103 ms | 213 ms |
| Two puts of 8 MiB from each rank: done, of 16 | 16 | 10 |
| 8 MiB, puts a second | 17 | 12 |
| 1 MiB | 151 | 131 |
| The same at 13 times the capacity | 151 | 130 |
| The same with `--skew 2` | 125 | 58 |
| The same with a node silent, and the stall | 152, 284 ms | 135, 293 ms |
| The same with a node killed | 107 | 95 |
| The same with 8 ranks a node | 200 | 184 |
| The same on 20,000 packets a second | 35 | 26 |

| Real | Chain | Fan-out |
|---|---|---|
| `big`: three puts of 64 MiB | The longest takes 0.61 to 0.67 s | One fails in every run |
| `open size=1MB`, puts a second | 174 to 184 | 142 to 150 |
| `skew size=1MB` | 114 to 116 | 46 to 49 |

The chain stays. The first measurement said that the two tie when all ranks write, as every port is then equally busy. That holds on average only:
with a deadline of 1.6 s few blocks are under way at once, and two that meet at one primary wait for its port four times over.

### The chain for whole values

Here a follower passes a value on once it has all of it. We also tried pulling every value through the chain.

| Simulated, 64 KiB, puts a second | Fan-out | Chain, whole | Chain, pulled |
|---|---|---|---|
| Even load | 2,161 | 2,513 | 2,169 |
| `--skew 2` | 1,561 | 2,240 | 1,984 |
| `--senders 1` | 1,364 | 1,798 | 1,750 |
| A node silent, and the stall | 2,344, 269 ms | 2,741, 263 ms | 2,282, 263 ms |
| 8 ranks a node on 10 Gbit/s | 34,381 | 36,013 | 32,310 |

| Real, 64 KB | Fan-out | Chain, whole |
|---|---|---|
| `open`, puts a second | 2,954 to 3,106 | 3,427 to 3,552 |
| `skew` | 1,030 to 1,158 | 1,512 to 1,575 |
| `light`: p99 of the light caller | 21 to 22 ms | 18 to 19 ms |

Under load the chain wins for whole values too. On 100 Mbit/s, or with 8 ranks a node on 1 Gbit/s, the window is too small to send 64 KiB whole, and nothing changes.
A calm put crosses the network up to three more times. The machine was too busy to time that: at 100 puts a second, the p99 was 5 to 18 ms with either.

### What went wrong on the way

The first simulated runs had the pulled chain carry 4,062 puts a second, with half the bytes that the copies need. The flood gave every put the same value in
memory, and transfers know a value by its address, so they moved it once for many puts. That flattered every pulled value. The figures above
give each put its own.
