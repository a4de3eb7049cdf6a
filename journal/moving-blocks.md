# Moving blocks: try and cancel, and readers that pull from each other

This supersedes the parts on blocks of [flow-control.md](flow-control.md), the tree of [hot-keys.md](hot-keys.md), the guests' windows
of [callers-under-load.md](callers-under-load.md), and the fan-out of whole values in [large-values.md](large-values.md).
The design is in [the architecture](../docs/contributing/architecture/blocks.md). Real figures are from four cores of a busy machine. Ours were built
with `-O1` and the old commits with full optimization, so small differences in time mean nothing.

## The problem

At `b7aa303` calm jobs refused large calls that `ebc0968` had served. Each refusal came from a forecast:

| Forecast | Wrong when |
|---|---|
| The origin's time for each byte | It was learnt from 64 KiB, which is all latency, and applied to 32 MiB. Or from a put that met a stall. |
| Two pulled writes at a time | A pulled 64 KiB took 15 crossings, so at 1 ms a batch of 1,000 could not finish. |
| The receiver's time for each byte | One hiccup had shrunk its window. |
| The replier's 2 GB/s | The port was slower. Then all readers of a block shared it, and all were late. |
| A guest's usual time, and newest first after 0.4 s | Many threads kept a queue of 0.4 s that would have been served in full. |

## Values of up to 128 KiB go in the log

They were staged so that small writes would not wait behind them. But staging is a round trip of its own, and a cold window had them pulled
through a chain. The log's tail is still bounded at 1 MiB a range, so a small write waits no longer than it did behind values of 31 KiB.
A follower cannot refuse an entry, so the decoder takes its memory from the reserve. Staging lost its credit and its fan-out.

It had one cost that we had not foreseen. On links of 5 to 100 Mbit/s, `holdfast sim --overload-alone` went from 6 to about 50 seeds of 3,000 with
too many unknown writes: an ordered value cannot be cancelled, and a pulled one could. That is left to admission at the origin.

## Who holds blocks back under overload

We hoped that receivers alone could: finish one block before the next, begin only fresh ones once one has been late, and let the origin offer
all that it has. Simulated puts a second on 1 Gbit/s (`holdfast sim overload --gigabits 1 --value-bytes ... --rate ...`), one seed of 16 s:

| | 8 nodes x 8 ranks, 8 MB, 56 a second | The same, 280 | 8 x 1, 1 MB, 1,800 | One sender, 32 nodes, 8 MB, 50 |
|---|---|---|---|---|
| `b7aa303` | 20.2 | 18.9 | 159 | 13.9 |
| The new receiver behind the old gate | 21.1 | 20.1 | 159 | 14.0 |
| Receivers alone | 4.9 | 0.9 | 19 | 1.1, and 158 unknown |
| With shares that grow 16-fold with progress | 7.8 | 2.6 | 49 | 1.5 |
| With shares that grow 4-fold, and differ 64-fold by lot | 10.6 | 3.4 | 45 | 2.9 |
| One block from each origin, equal shares | 14.8 | 6.8 | 131 | 10.0 |
| The same with shares that differ 1,000-fold by lot | 16.4 | 13.2 | 117 | 10.1 |
| Two from each origin | 6.9 | 2.0 | 159 | 13.8 |
| A window of bytes at the origin (30 s) | 7.3 | 2.1 | 159 | 15.0 |
| **The same, and a pause after a second late round** (30 s) | 18.0 | 18.7 | 160 | 15.0 |

So the receiver's forecast was worth nothing, and is gone. But receivers cannot do the origin's work. A receiver that takes one block at a time
still shares its port with seven others, and an origin's port with every primary that it has offered to. Only the origin sees a whole put.

**The pause stayed, against our intent.** With 64 origins on 8 ports, fewer than one block from each is the most that can finish, and only time can
express less than one. What changed is when it applies: after two late rounds in a row, so never after one stall; only to blocks larger than the window, so a smaller one
passes, and ends it if it is quick; and only the primary's word that a block was late counts, not silence. Over 8 seeds of 30 s the first two cases give 17.9 and 17.7, against 19.1 and 19.2
at `b7aa303`. Pausing after the first late round, remembering it for longer, and other rates of fading all gave 17.6 to 18.1.

**Shares that grow with progress** (`b2ba966`, removed in `452a23f`) gave puts 0 to 5% and gets of 8 MB 8%: 82 a second against 76, where `b7aa303` has 81.
They make every block start at a quarter of the window, and are one more rule, so they went.

**Giving way** is the receiver's one rule for overload. Without it those gets fall from 77 to 60 a second, and puts of 1 MB from 160 to 144. It needs a
block that really was late, so a calm job never meets it. Guests have the same rule.

## Pulling early

Each link of a chain waited for `Ready`, pulled, and then got the piece: three crossings. A receiver may now pull one window of bytes that its source does not have yet, so a link costs one.
Such pulls take no ticket, as their delay is the source's and not the network's. We had expected them to hurt under overload; the cases above moved by under 4%, in both directions.

## Many readers of one block

| Option | Why not |
|---|---|
| The old tree of whole values, with a measured rate | Each level waits for a whole transfer, three times over, and knows nothing of nodes. |
| One chain | By arithmetic 2,048 links cost more than the deadline. |
| A busy source sends the reader on to one of its own readers | A dial for each level, and nobody sees that two readers share a node. |
| Hops that merge reads also pass the value on | Each hop makes a tree of its own, and a node's ranks ask through different hops. |
| **The primary names each reader's source** | Chosen. It costs the primary a small request from each reader, and a merged read a second round trip. |

The answer goes back through the hops with a handle, and the reader dials its source. So the primary dials nobody, and hops carry no blocks. The only
evidence of contention is that the first reader has not released the block, so there is no rate to assume.

Simulated, 2,048 ranks on 256 nodes get 8 MiB (`holdfast sim --scale --hot-keys --nodes 256 --nodes-per-domain 32`):

| A node's link | One transfer | `b7aa303` | Now |
|---|---|---|---|
| 25 Gbit/s | 3 ms | 136 ms | 18 ms |
| 1 Gbit/s | 70 ms | 1,856 fail | 177 ms |
| 1 Gbit/s for 8 nodes together | 70 ms, and 560 for all 8 | | 1,065 ms, none fails |

Real: `tests/promises/run.py wanted_block` never finished. Now the longest get takes 0.84 s, where one transfer takes 0.7 s.

## What went wrong on the way

| Seen | Cause | Now |
|---|---|---|
| Seeds: a get in a healthy job ran out of time | A restarted rank was referred to its own dead process, as the first reader of its node | A source that is not current, or is silent for 0.5 s, is given up. A repeated request starts a new tree. |
| Readers behind a failed one began again from nothing | The primary had forgotten the block's name once the first reader was done | The last four shared blocks keep their names for 2 s. Keeping all would hold gigabytes of overwritten values. |
| 30 transfers into 24 nodes | The tree ended with its first reader, while most others were half done | Late readers still try their own node |
| At 20 ms, 20 of 68 calm loads had refusals | Windows took the distance for a queue, and grew too slowly | Mended in the window; a guest's allowance grows with its round trip |

## Guests

`ValueExchange`, `LinkCredit`, `RateWindow` and `GuestLane` are gone. A guest has the ranks' `Window` for what it sends whole, confirmed by echoes as before, and their
`BlockWindow`. Its gateway tells it of calls whose range does not serve, and keeps those aside, so they hold no room at either end.

`AnswerSizes` stays. A gateway cannot learn an answer's size without fetching it, so without the guess it would fetch blocks only to drop them. The cure is for
the gateway to pass a handle on and pull when the guest does. That would also let a guest's put move on while it arrives, which it does not: 64 MiB at a round trip of 20 ms is at the edge of its time.

## What a calm job gets

`bench/calm.py` offers 34 loads to 20 jobs. In one run, 678 of the 680 were served in full. The two others were a guest's, at 20 ms beside busy cores: a put of 64 MiB, and
1,000 puts of 64 KiB. They fail in about half of their runs. `ebc0968` serves them in 1.0 to 1.5 s; we take as long, but a put has only 1.3 s, so that its refusal is certain.

| Round trip, ranks | 0.6 ms | 2 ms | 5 ms | 20 ms |
|---|---|---|---|---|
| One put of 64 KiB, ms | 2.3 | 5.6 | 12.4 | 42 |
| The same at `ebc0968` | | 7.4 | | 63 |
| 1,000 of them, on cold links, s | 0.41 | 0.37 | 0.59 | 1.09 |
| The same at `ebc0968` | | 0.45 | | 1.05 |

A block is now always pulled, also when its reader has credit. We expected gets of 1 MiB on loopback to pay for that round trip. With like builds
and 4 calls in flight on each of 8 ranks they do not: 3,400 to 4,300 a second before, and 4,000 to 4,200 after.

## Estimators

| Before: 9 | After: 4 |
|---|---|
| The receiver's `Window` | The same, also for guests |
| `pull_time_`; a guest's `RateWindow` of large calls; its `usual_` | `BlockWindow`'s size, with the last block's delay |
| `pull_gap_` | `BlockWindow`'s pause |
| `AnswerSizes` | The same |
| The receiver's time for each byte; the replier's busy time; `LinkCredit` | |
