# Storage: rows, large values and frames

Figures are from `bench/table_bench.cpp`, one benchmark a process, on a 32-core AMD EPYC virtual machine
that was heavily loaded by other work. Memory figures are resident bytes and repeat well. Times are
noisy, by up to a factor of two. A ledger row is a 13-byte key and a 128-byte value.

## Rows

The ledger has 40 million rows in five copies, and the goal is 21 bytes a row beyond key and value.
A version and a checksum alone would be 12. The table must also grow without stopping its rank, which
would look like a failure, give memory back, and be walked in an order that all copies share.

| | Hash map of strings | Packed leaves |
|---|---|---|
| Bytes over, one table of 40 million | 117 | **19.1** |
| Bytes over, 40 million in tables of 2,500 / 40,000 / 600,000 | | 16.9 / 17.8 / 18.2 |
| Slowest 16 insertions, one table of 40 million | 2,381 ms | 34 ms, scheduling delays included |
| Memory kept after erasing 99% | 100% | 4% |
| Bytes over after four overwrites a row, of changing size | 144 | 30 |
| Get, 12,500 rows / 2.4 million rows | 0.20 / 1.3 µs | 0.26 / 1.4 µs |
| Overwrite with another size, the same | 0.25 / 1.6 µs | 0.96 / 2.9 µs |
| Insert, at 40 million | 1.2 µs | 2.3 µs |

So the leaves cost about a microsecond more a write. That is nothing at 47 calls a second a rank.

A leaf holds the rows whose hashes share a prefix. Its records lie end to end in up to 256 KiB, and a sorted
array gives each 4 bytes: 14 more bits of the hash, and the offset. Hashes are uniform, so the search
starts at the expected place. A full leaf splits in two. A record spends 11 or 12 bytes on its checksum,
sizes and version, because generation and sequence are short as separate varints.

Three choices were made on paper:

- **A leaf owns address space, not a heap block.** Growing heap blocks leave slack and fragments, and 10% of a
  ledger row is already 14 bytes. With reserved addresses the only waste is the last page, and shrinking
  returns pages to the kernel. Leaves of up to 16 KiB stay on the heap, so a table of one row takes under 400 bytes.
- **Leaves are found through a B-tree**, not the directory of extendible hashing, whose doubling grows with the table.
- **Holes are squeezed out** when they reach 1/16 of a leaf, rather than reused by size class. A table of 2,500 rows with
  a hundred different sizes would waste more in partly filled classes.

The size of a leaf was measured, at 4.8 million rows (`Arena::kOffsetBits`; ae48621 changed it):

| Leaf | Bytes over, tables of 2,500 / 600,000 | Get | Overwrite |
|---|---|---|---|
| 64 KiB | 22.9 / 24.5 | 1.4 µs | 2.8 µs |
| 128 KiB | 18.9 / 20.3 | 1.2 µs | 2.5 µs |
| 256 KiB | 17.0 / 18.2 | 1.2 µs | 2.3 µs |

The first guess was 128 KiB, for fear of slow compaction. It reached 20.99 bytes at 40 million, and the larger leaf was no slower.
Prefetching a record's later cache lines in a get gained nothing (1,062 against 1,071 ns) and was dropped.
Prefetching eight rows ahead in a walk took it from 14 to over 22 million rows a second.

## Large values

From 32 KiB on, values come from a pool of huge pages with best-fit extents of 1 KiB granularity. Tuning malloc was not an
option, as its settings belong to the application. With 1 GiB of blocks, each replaced ten times:

| Memory over the data | malloc | Pool |
|---|---|---|
| Blocks of 65,600 bytes | 0.1% | 1.6% |
| Blocks of 8 MiB | 0.8% | 0.8% |
| Mixed, 64 KiB to 8 MiB, while busy | 8.9% | 7.7% |
| Mixed, once idle | 8.9% | 0.1% |
| After freeing three in four (the three cases) | 300%, 297%, 345% | 5.4%, 0.1%, 0.1% |

The busy figure misses the 5% goal. It is the spare for reuse, at most 72 MiB plus 1/32 of the data, and whatever
of it goes unused for a second is returned.

- Only whole 2 MiB frames are unmapped. A hole for each freed block could use up the process's 65,530 mappings.
- A frame with a hole is marked against huge pages, or the kernel would in time fill the hole again.

**A surprise**: filling fresh huge pages first measured *slower* than malloc, 0.9 to 2.4 s a GiB against 0.65. A plain `memset`
of a fresh mapping showed the same: 2,248 ms, then 88 ms when repeated at once, against 570 to 810 ms for small pages.
The machine has free page reporting on, so the likely cause is that its host takes free huge pages away and must supply them again.
Right after such a warm-up the pool fills a GiB in 136 ms. Benchmarks of large puts on virtual machines should expect this.

## Frames and checksums

- A frame's large values follow its body, so the sender passes them by reference and the receiver, having decoded the body,
  reads straight into their final blocks. It hashes each 256 KiB as it arrives.
- The body has a checksum of its own. A value's checksum would not catch a damaged key or version.
- Every item has exactly one encoding. That gives the fuzzer a strong check: whatever decodes must encode to the same bytes.
  `tests/fuzz/run 300` made 4.1 million runs under ASan and UBSan and found nothing.
- Hashing first used xxHash's own dispatcher, which turned out to be in its shared library only. We now build an AVX2 variant and choose
  at run time: 39 GB/s against 11 to 13 for the static library, on 256 KiB in cache.
- Encoding, framing, checking and decoding a small put takes 185 ns. Inlining `Value`'s accessors and destructor did not change that, and was dropped.

## Still weak

- Rows that are overwritten with changing sizes settle at about 30 bytes over, not 21.
- Values between 2 and 32 KiB are on the heap, about 56 bytes dearer each, and malloc decides when their memory goes back.
- Dropping a whole table takes time in proportion to its leaves.
