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
