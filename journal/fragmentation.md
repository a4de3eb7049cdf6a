# Fragmentation

## The problem

Fill a job until it is `Full`, erase a random 60%, fill it with larger values, and do that again. The
budget counted what the table held, but the process kept far more. A value above 2 KiB had a block of its
own in a pool, and only whole pages of the gaps between blocks can be given back. So every value that
outlived its neighbours kept about one page more than its size: twice over, for 2,100 bytes.

## Options

`refill`, in `bench/table_bench.cpp` (last in commit 7696880), does the same to one table of 256 MiB, with values of 2,100,
about 6,500 and about 20,000 bytes. One run each; memory figures repeat well.

| Design | Resident | Of the 256 MiB, data |
|---|---|---|
| Blocks in steps of 64 bytes, as it was | 133% | 99% |
| Count what is resident: add the pool's stranded bytes to the table's | 94% | 65% |
| Whole pages for each block, counted as such | 101% | 85% |
| Pack the values into the leaves, which close their gaps | 100% | 98% |
| **Move values out of wasteful places, while the pool is fragmented** | 105% | 99% |

Counting keeps the promise, but erasing then makes less room than it should, and the figure belongs to the
process and not to a table, so copies of one range would disagree about it and the simulator could not replay it. Whole pages would
store half as much at 2,100 bytes. Slabs of size classes were not built: they too would have to be compacted.

## Packing won the micro-benchmark and lost the job

It was chosen first, and landed with a limit of 16 KiB. A packed value is copied into and out of its leaf, and again when the leaf
splits or closes a gap. On a shared machine:

| Packed up to | Resident, starting from 2,100 / 8,300 / 16,500 B | Insert, 4,000 / 16,000 B | Overwrite, 16,000 B / mixed 2 to 32 KB |
|---|---|---|---|
| 2 KiB | 130 / 109 / 104% | 2.5 / 8.1 µs | 3.0 / 3.6 µs |
| 8 KiB | 100 / 109 / 104% | 7.0 / 7.4 µs | 2.7 / 5.2 µs |
| 16 KiB | 100 / 102 / 104% | 6.3 / 20 µs | 2.5 / 8.3 µs |
| 32 KiB | 100 / 100 / 101% | 6.6 / 22 µs | 2.7 / 14 µs |

That looked like nothing beside a message. But `holdfast bench --ranks 6 --gets 0.5`, timed alternately five times, made 13% fewer calls
at 4,000 and at 16,000 bytes, and about 20% fewer in a second series: every holder pays for each put. Taking short-lived values from
the heap instead of the pool did not win it back at 4,000 bytes.

## Moving values

The pool knows exactly how many bytes of its gaps share a page with a block. Above 1/16 of what is in use, each store or erase lets its
table look at eight times as many bytes of its values, and copy those that border such a gap to the best-fitting place. The gaps on both
sides then join. Values are immutable and shared, so a reader keeps the old block. What the table counts does not change, so the simulator
still replays. A calm job pays one load of a flag.

| Sizes in turn | Resident before | After |
|---|---|---|
| 2,100, 6,300, 18,900 | 130% | 105% |
| 8,300, 24,900, 74,700 | 109% | 104% |
| 2,100, 2,200, 2,300 | not run | 102% |
| 4,200, 100, 100 | not run | 103% |
| 2,100, 8 MiB, 8 MiB | not run | 109% |

The first row's whole run takes 1.2 s instead of 0.65 s. A block that is freed by a move goes back to the system at once. Kept as a spare,
it would be the best fit for the next value that moves.

## Still weak

- Only writes and erases move values, so a job that erases and then only reads keeps some gaps. It is then below its peak.
- One write moves at most 4 MiB, so a refill with very large values outruns the sweep a little, as in the last row.
