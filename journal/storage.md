# Storage: rows, large values and frames

Figures are from `bench/table_bench.cpp` (last in commit 7696880), one benchmark a process, on a 32-core AMD EPYC virtual machine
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
| Bytes over after four overwrites a row, of changing size | 144 | 21.0 |
| Get, 12,500 rows / 2.4 million rows | 0.20 / 1.3 µs | 0.26 / 1.4 µs |
| Overwrite with another size, the same | 0.25 / 1.6 µs | 0.71 / 2.5 µs |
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
- **Holes are squeezed out** rather than kept in size classes. A table of 2,500 rows with
  a hundred different sizes would waste more in partly filled classes.

At first holes could take 1/16 of a leaf, and rows overwritten with changing sizes settled at 30.1 bytes over. Now a record that shrinks
stays in place, one that grows takes the best-fitting hole, and a leaf is compacted at 1/64 or 64 holes. That gives
21.0 bytes for the same CPU time (2.45 against 2.35 µs, at 2.4 million rows). To pay for more compactions, each makes one
branch-free pass over the slots for each hole instead of a binary search for each slot.

The guess at a row's place assumes that a leaf's hashes are uniform. Restores and copies store rows in *order*, so the guess fell
far short and each insertion crawled along the leaf: it was the top entry in a restore's profile, at 8%. The search now
checks the end first, and turns binary when the guess is far off.

The size of a leaf was measured, at 4.8 million rows (`Arena::kOffsetBits`; ae48621 changed it):

| Leaf | Bytes over, tables of 2,500 / 600,000 | Get | Overwrite |
|---|---|---|---|
| 64 KiB | 22.9 / 24.5 | 1.4 µs | 2.8 µs |
| 128 KiB | 18.9 / 20.3 | 1.2 µs | 2.5 µs |
| 256 KiB | 17.0 / 18.2 | 1.2 µs | 2.3 µs |

The first guess was 128 KiB, for fear of slow compaction. It reached 20.99 bytes at 40 million, and the larger leaf was no slower.
Prefetching a record's later cache lines in a get gained nothing (1,062 against 1,071 ns) and was dropped.
Prefetching eight rows ahead in a walk took it from 14 to over 22 million rows a second.

### Keys that collide

A position is XXH3 with a constant seed, and XXH3 ignores eight bytes of a key whose first eight cancel its secret. So valid
keys can share a position in any number. Once they outgrew a leaf, the split threw on commit, on each holder in turn. Reading on
showed two more faults of the kind. A page of a scan or a copy could not end inside a position, so it could outgrow a frame. And a
manifest named a row by position and version, which two restored keys can share, so a learner could be left without one of them.

| Option | Verdict |
|---|---|
| A seed for each job | XXH3 makes no promise against collisions that hold for every seed, and the seed would have to reach every rank |
| SipHash | Makes crowds infeasible, but a pair still takes only 2^32 tries, and two values of 64 MiB overflow a frame. Every walk would pay for it. |
| Refuse a key whose position is crowded | A valid key must be stored |
| **Order by position and then key, everywhere** | Right whatever the hash does |

A leaf at depth 32 is cut at its middle row, and a lookup bisects after four rows with one tag. Cursors hold a key, and
manifests hold keys instead of positions: 21 bytes for a ledger row instead of 16. The first idea was to cut at the middle whenever
a bit would leave one half empty. But a restore stores rows in order, so ordinary leaves would have stayed shallow, with useless tags.

The tree of leaves now has wider keys. Medians of four runs side by side, on a shared machine whose runs differ by 30%: a get
in 2.4 million rows took 1.08 µs before, 1.21 µs with the tree's nodes bisected, and 1.14 µs with them read in order, which stayed.
Gets and overwrites in 12,500 rows, erases and walks differed by less than the noise.

## Large values

Values above 2 KiB come from a pool of best-fit extents, in steps of 64 bytes. Tuning malloc was not an
option, as its settings belong to the application. With 1 GiB of blocks, each replaced ten times:

| Memory over the data: busy / idle / after freeing three in four | malloc | Pool |
|---|---|---|
| Blocks of 65,600 bytes | 0.1% / 0.1% / 300% | 0.1% / 0.1% / 5.1% |
| Blocks of 8 MiB | 0.8% / 0.8% / 297% | 0.8% / 0.0% / 0.1% |
| Mixed, 64 KiB to 8 MiB | 8.9% / 8.9% / 345% | 3.6% / 0.1% / 0.2% |
| Mixed, 2 to 32 KiB | 2.6% / 2.6% / 311% | 2.2% / 1.6% / 20% |

The busy figure is mostly the spare for reuse: 40 MiB, or 1/32 of the data, or the largest block. Whatever
of it goes unused for a second is returned. With 72 MiB on top of the 1/32, mixed blocks were 7.7% over.
Only whole 2 MiB frames are unmapped, since a hole for each freed block could use up the process's 65,530 mappings.

### Huge pages lost

The pool began with huge pages. But a plain `memset` of a fresh GiB of them took 2,248 ms, then 88 ms when repeated at once, against
570 to 810 ms for small pages. The machine has free page reporting on, so the likely cause is that its host takes free huge pages
away and must supply them again. That is paid on the rank's thread, and calls overran 2 s when 512 ranks stored blocks flat out.

Commit 0a3e600 has the options behind `POOL_*` variables. Each run of
`holdfast bench --ranks 6 --value-size 8MiB --gets 0 --skew 0 --in-flight 2 --keys 256` first fills 8 GiB, then overwrites.
The machine was three times oversubscribed, so compare rows only. Two figures are two runs.

| Pages, spare | Filling: puts/s | Filling: slowest put | Overwriting: CPU ms a put |
|---|---|---|---|
| Huge, 40 MiB | 18, 23 | 679, 696 ms | 20.0, 20.2 |
| **Small, 40 MiB** | 52 | 254 ms | 20.0 |
| Small and `MADV_POPULATE_WRITE`, 40 MiB | 49, 52 | 298, 336 ms | 21.6, 21.9 |
| The same, 72 MiB | 49 | 285 ms | 20.6 |

An earlier round, with half the keys, agreed on filling (22 puts/s huge, 21 huge and prefaulted, 45 small, 56 small and prefaulted), except that
huge pages made 57 and 94 straight after another run had freed some. It also had overwrites at 17.7 ms with huge pages and a spare of 72 or 256 MiB,
against 20 to 22 for the rest. So huge pages are better at best and much worse at worst, and a deadline cares about the worst.
Prefaulting gained nothing consistent. On bare metal huge pages may well win; that was not measured.

## Frames and checksums

- A frame's large values follow its body, so the sender passes them by reference and the receiver, having decoded the body,
  reads straight into their final blocks. It hashes each 256 KiB as it arrives.
- The body has a checksum of its own. A value's checksum would not catch a damaged key or version.
- Every item has exactly one encoding. That gives the fuzzer a strong check: whatever decodes must encode to the same bytes.
  `tests/fuzz/run 300` made 4.1 million runs under ASan and UBSan and found nothing.
- Hashing first used xxHash's own dispatcher, which turned out to be in its shared library only. We now build an AVX2 variant and choose
  at run time: 39 GB/s against 11 to 13 for the static library, on 256 KiB in cache.
- Encoding, framing, checking and decoding a small put takes 185 ns. Inlining `Value`'s accessors and destructor did not change that, and was dropped.

In a profile of `holdfast bench --ranks 16 --in-flight 32` on the busy machine, the kernel had 53% and malloc 6%. The table had about 6%,
checksums and key hashes 1.4%, and decoding 1.3%. The largest entries are a lookup's first touch of the slot and of the record, at 2% each. Nothing there was changed.

## Still weak

- Freeing scattered values of a few KiB leaves partly used pages behind.
- Dropping a whole table takes time in proportion to its leaves.
