# Moving only what is asked for

## The rule of safety

**A slice, a range or a `stat` says what a get would have said at some moment of the call. All of its bytes, and the shape that gives them meaning, are of one version.**

| Through | Why it holds | Test |
|---|---|---|
| A kill or a pause | It is a get. The primary cuts one committed value after the usual round | `sim.KillsAndPauses/ExcerptsThroughAFault`, `users.slices` |
| An overwrite | The answer has the array's head beside the elements. The reader uses them only if that is the shape which it asked by. Chunks never change, and are named by their upload | `recipes.Slices.AreOfOneVersionAtWhicheverStepTheArrayIsReplaced` |
| A repeat or a restore | It writes nothing. The only thing remembered is a guess, which each answer checks | `recipes.Slices.FailAtAnyStepAndCanBeRepeatedAfterARestore` |
| Merged reads | Hops merge only reads of the same bytes | `sim.Excerpts.HopsMergeOnlyReadsOfTheSameBytes` |

One check is weaker. An excerpt gets its checksum where it is cut, so it does not show a bit that flipped in that rank's memory. A whole get does.

## The problem

A model that tried the store as a weather lab would counted the bytes on loopback. One element of an 8 MB array, `key in store` and `wait` each moved
16 MB for a guest. A column of a 63 MB array moved 118 MB. Its assimilation cycle moved 13.2 to 13.5 GB in 7.3 to 8.2 s with slices, and 5.4 to 5.5 GB in 5.3 to 5.9 s with a key for each tile.

## The choice

A get or a wait may carry an *excerpt* (`wire/excerpt`): runs of bytes at regular strides, and then the value's last few bytes. There is no new operation,
so routing, merging, windows, retries and guests needed almost no change. `in` is an empty excerpt, `stat` a tail of 128 bytes, and a range one run.

| Option | Round trips for a slice | Verdict |
|---|---|---|
| Smaller chunks, cut by the reader | 3 | Not built. A column still touches every chunk, puts cost more, and stored arrays gain nothing |
| A get of one byte range for each run | 2, and 1,000 calls for a column | Not built. The runs could be of different versions |
| The primary reads the array's head and applies the slice | 1 | Not built. Replication would know the format of arrays, and the keeper of a fragment has no head to read |
| Ask for the shape, then for strided bytes | 2 | Built: "no guess" below |
| The same, guessing the shape from the last like key | 1 | Chosen |

An excerpt takes each byte once, in rising order. So any contiguous piece can be cut alone and the results joined. The chunks of a large array use that.
A reader that meets three new shapes in a row gets the whole value, so a slice of an array that is always being replaced still ends.

### A whole answer is always allowed

An excerpt is a copy. A whole value is shared, and its readers pass it on in a tree. If 16,000 ranks each wanted 1 MB of one mesh, the primary would hold and send 16 GB.
So it cuts only while the large excerpts on their way fit a quarter of its free room, from 4 to 32 MiB, and only if at most three quarters of the value is wanted.
Otherwise it answers as for a get, and the caller cuts. Refusing the read instead would bound the memory too, but would leave that crowd to one link.

The cost shows when one batch reads all of a 64 MiB value in ranges. These are the bytes on the wire as multiples of the value, from one run. The least possible are 1 and 2.

| Ranges of | 4 KiB | 40 KiB | 256 KiB to 8 MiB | 30 MiB |
|---|---|---|---|---|
| A rank | 1.03 | 1.54 | 1.50 | 1.47 |
| A guest | 2.06 | 2.01 | 4.0 | 3.1 |

Reads of the same excerpt of one version share its copy, and so also pass it on to each other. [Bug 1350](bugs/1350-repeated-range-never-ends.md) says why they must.

### Coded blocks

A [coded](coding.md) block's data rows are contiguous, so each keeper cuts its own, and the primary joins the pieces (`coding/excerpt_gathers`).
Fragments never change, and the read holds its stripe, so the rule of safety stands. An empty excerpt is answered from the head.

| Option | Verdict |
|---|---|
| The primary gathers the block and cuts it | The fallback. It moves the whole block |
| The reader asks the keepers | Not built. It saves one crossing of a few KB, but costs a large job up to 16 dials, and hops could not merge it |
| The primary asks the keepers | Chosen. It has links to them already |

This path repeats and decodes nothing. A keeper that is down, denies its row, loses its link or is silent for 0.4 s is passed over for 10 s.
The read is then refused, and its next attempt gathers. `sim.CodedExcerptsThroughAFault` kills, pauses and cuts off a keeper before and during a read.

These are from two runs with `HOLDFAST_CODING=on`:

| A rank's call | `in` | One element | A tile or column of 8 KB | A column of 240 B in 63 MB |
|---|---|---|---|---|
| Bytes on the wire | 555 | 971 | 13,900 to 18,400 | 13,700 to 13,900 |

In one run before the last two fixes under "Wrong guesses", the cycle took 404 ms with slices and 566 with tiles for 16 regions, and 1,640 against 2,195 for 256. Reading alone took 1.2 to 1.3 times as long.
Reading all of a 64 MiB value in ranges moved 1.4 to 4.1 times its size for a rank, and 2 to 6 times for a guest.

## Figures

From `bench/slices.py`: 8 ranks on loopback, on 3 cores of a machine with a load of 40 to 90. Single calls are in Python, with their check, as medians of 40 in one run.

| A guest's call | Bytes before | After | Microseconds before | After |
|---|---|---|---|---|
| `in`, of 8 MB | 16,025,000 | 729 | 8,160 | 425 |
| One element | 16,028,000 | 815 | 7,230 | 459 |
| A tile of 8 KB | 16,028,000 | 17,370 | 7,030 | 517 |
| A column of 8 KB | 16,028,000 | 16,932 | 8,700 | 584 |
| Every other element | 16,028,000 | 8,016,000 | 7,050 | 7,920 |
| A column of 240 B in 63 MB | 117,634,000 | 9,270 | 42,900 | 1,300 |
| A tile of 8 KB in 63 MB | 6,303,000 | 19,049 | 4,280 | 1,440 |

On loopback, half of an array is no faster than all of it: cutting costs as much as sending.

In the cycle, three guests put 16 members of 7.4 MB, and then read every region of every member. Each figure is the median milliseconds of one run.
Slices and tiles take turns within a run, so compare figures in the same place of neighbouring cells.

| Regions | Build | Reading slices | Reading tiles | Cycle with slices | Cycle with tiles |
|---|---|---|---|---|---|
| 16 | Before | 1,243 | 258 | 1,498 | 832 |
| 16 | No guess | 245, 287, 333 | 171, 212, 221 | 436, 512, 566 | 642, 718, 771 |
| 16 | Chosen | 257, 271, 245, 246 | 236, 275, 193, 226 | 457, 510, 456, 467 | 725, 782, 669, 701 |
| 256 | Before | 17,399 | 1,032 | 17,618 | 2,184 |
| 256 | No guess | 1,506, 1,630, 2,118 | 664, 775, 1,229 | 1,764, 1,891, 2,422 | 1,434, 1,912, 2,559 |
| 256 | Chosen | 968, 831, 1,065, 1,377 | 697, 728, 1,242, 1,221 | 1,184, 1,081, 1,352, 1,645 | 1,509, 1,526, 2,593, 2,933 |

Reading alone takes 0.86 to 1.39 times as long as with tiles, and about 1.1 as a rule. Without the guess, small regions take twice as long.
The whole cycle is faster with slices, as a member makes one put. With 256 regions, reading moved 58.5 GB before and 0.23 GB after, the same as tiles.

### In each language

Median microseconds from `bench/languages/costs.py --rounds 3`. One rank has no network, and shows the binding. The machine's load rose past 300 meanwhile,
so rows of six ranks are good only to a factor of about two, and one cell is five times off: C and C++ run the same code.

| Ranks | Value | Call | C++ | C | Fortran | Python |
|---|---|---|---|---|---|---|
| 1 | 200 B | `get_into`, for comparison | 3.0 | 3.1 | 3.0 | 4.1 |
| 1 | 200 B | `get_range` | 3.4 | 3.5 | 3.4 | 4.9 |
| 1 | 200 B | `get_range_into` | 3.3 | 3.4 | 3.4 | 5.2 |
| 1 | 200 B | `stat` | 4.7 | 4.8 | 4.6 | 8.1 |
| 1 | 200 B | `wait_version` | 5.0 | 5.1 | 5.0 | 6.3 |
| 1 | 200 B | A slice | 5.7 | 6.0 | 6.6 | 12.5 |
| 6 | 3 MB | `get_into` | 3,270 | 3,400 | 2,750 | 3,310 |
| 6 | 3 MB | A range of 100 B | 568 | 918 | 431 | 424 |
| 6 | 3 MB | A range of half | 3,160 | 3,060 | 2,620 | 2,360 |
| 6 | 3 MB | `stat` | 517 | 789 | 413 | 499 |
| 6 | 3 MB | `wait_version` | 661 | 795 | 289 | 442 |
| 6 | 3 MB | A slice of 100 B | 612 | 569 | 527 | 461 |
| 6 | 40 MB | `get_into` | 18,700 | 18,300 | 24,000 | 19,800 |
| 6 | 40 MB | A range of 100 B | 1,770 | 312 | 442 | 413 |
| 6 | 40 MB | A range of half | 17,100 | 18,500 | 17,300 | 14,900 |
| 6 | 40 MB | `stat` | 1,630 | 1,120 | 712 | 805 |
| 6 | 40 MB | `wait_version` | 316 | 283 | 284 | 422 |
| 6 | 40 MB | A slice of 100 B | 2,260 | 2,020 | 1,850 | 1,380 |

## Wrong guesses

- The first count of an excerpt's bytes included runs that lie before the value, as they do for an array's later chunks. The test against a naive twin found it.
- The guess of an answer's size went by the key alone, so `in` and `get` of like keys would have spoiled each other's guess. Excerpts of about one size are now a kind of their own.
- `stat` and ranges alone did not make the cycle cheap, as an analyst first waits for its members, and `wait` moved each whole. Hence `wait_version`.
- A large excerpt that keepers could not send within one call started from nothing in each repeat. Now a keeper whose piece comes after half of the call's time is passed over, as a gather goes on from what it has.
- That alone did not make the test pass, which led to bug 1350.

## Left

- While a keeper is missing, a slice that needs its row gathers the whole block. The code is linear, so the same bytes of k other rows would do.
- A slice of an array above 8 MiB takes three round trips: the head, the list of uploads that old snapshots need, and the chunks.
- From a snapshot, a slice still reads its whole value or chunk from the file, as that is what the checksum covers.
- There is no put of a region.
