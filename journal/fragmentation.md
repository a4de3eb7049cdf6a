# Fragmentation

## The problem

Fill a job until it is `Full`, erase a random 60%, fill it with larger values, and do that again. The
budget counted what the table held, but the process kept far more. A value above 2 KiB had a block of its
own in a pool, and only whole pages of the gaps between blocks can be given back. So every value that
outlived its neighbours kept about one page more than its size: twice over, for 2,100 bytes.

## Options

`table_bench --benchmark_filter=refill/2100` does the same to one table of 256 MiB, with values of 2,100,
6,500 and 20,000 bytes (its last version, in commit 7696880, triples the size each time, as the test does). One run each; memory figures repeat well.

| Design | Resident | Of the 256 MiB, data |
|---|---|---|
| Blocks in steps of 64 bytes, as it was | 133% | 99% |
| Count what is resident: add the pool's stranded bytes to the table's | 94% | 65% |
| Whole pages for each block, counted as such | 101% | 85% |
| Pack the values into the leaves, which close their gaps | 100% | 98% |

Counting keeps the promise, but erasing then makes less room than it should, and the figure belongs to the
process and not to a table, so copies of one range would disagree about it and the simulator could not replay it. Whole pages would
store half as much at 2,100 bytes. Slabs of size classes were not built: they need a way back from a block to its row
before they can be compacted, and the leaves already have that.

## How much to pack

The first guess was everything under 32 KiB, since such values are copied when they are sent anyway. But a
packed value is also copied when its leaf splits or closes a gap. `refill` and `midsized`, on a shared machine:

| Packed up to | Resident, starting from 2,100 / 8,300 / 16,500 B | Insert, 4,000 / 16,000 B | Overwrite, 16,000 B / mixed 2 to 32 KB |
|---|---|---|---|
| 2 KiB | 130 / 109 / 104% | 2.5 / 8.1 µs | 3.0 / 3.6 µs |
| 8 KiB | 100 / 109 / 104% | 7.0 / 7.4 µs | 2.7 / 5.2 µs |
| **16 KiB** | 100 / 102 / 104% | 6.3 / 20 µs | 2.5 / 8.3 µs |
| 32 KiB | 100 / 100 / 101% | 6.6 / 22 µs | 2.7 / 14 µs |

A get of 16,000 bytes, framed for sending, went from 2.4 to 2.8 µs.

The benchmark's pattern is not the worst. If every stored value has lost both neighbours, each keeps a page
more on average. Data may fill four fifths of the budget, so a quarter on top is the most that fits, and that makes
16 KiB the least size that may lie apart.

## Still weak

- Inserting a value of 2 to 16 KiB costs the table two and a half times what it did. A split copies both halves into fresh pages; keeping
  one half in place should save much of that.
- With pages of 64 KiB the argument holds only from 256 KiB on.
