# Listings that cost what they return

A range's table is in the order of its keys' hashes, so every scan and `erase_prefix` walked all keys of the job. Zarr lists a group at each append,
and xarray once for each pair of groups in a tree, so each step of a long run was slower than the last.

Small calls are the main job, so the index had to cost a put nearly nothing. And a store that was full had to restore into the same budget.

## Where the index lives

| Option | Verdict |
|---|---|
| Order the table itself by key | Every get and overwrite would bisect strings. Copies, cuts and snapshots all page by hash. Not built |
| Sort each leaf's rows, at 2 bytes a row | A scan still visits every leaf, and a new key bisects among cold records. Not built |
| An index on every copy, counted as data | Five times the cost, and a full store would no longer restore. Not built |
| An index that the first scan builds | Free for a job that never scans, but that scan is slower than before. Not built |
| **An index at the primary alone, as a cache** | One copy pays. It is outside live data, so `Full` and restores are as they were |

A cache can be absent: at a new primary, or where memory is short. A scan must go on regardless, and cannot switch from the order of keys to that
of hashes halfway without losing its place. So its place has a bound in each order, and the keys still to come are those past both. A page advances
either bound and filters by the other. The set only shrinks, so a key comes at most once, and a lasting key exactly once.

That also lets each page choose its order. A walk costs 50 ns a row, a key found by the index several hundred, and erasing is faster in the table's order.
So a page walks while an eighth of the rows are wanted, and uses the index once they are not. The first 32 rows are the sample.
Folders do not count as wanted: 3,000 folders of 1,000 keys would otherwise have every page find new ones, and walk all rows.

A scan used to fetch a ledger's hidden keys and drop them at the caller. Now the primary skips them in one step, as it skips a folder for `scan_level`.

## What it is made of

`bench/key_index_bench.cpp`, with a million keys in one table, in processor time on an overloaded machine. These are single runs.

| For each new key | `run/temperature/c/12/345`, in order | `task/01234567`, shuffled | 32 random hex digits |
|---|---|---|---|
| `absl::btree_set<std::string>` | 240 ns, 87 bytes | 939 ns, 47 bytes | 1,936 ns, 95 bytes |
| **Runs of differences, in an `absl::btree_map`** | 338 ns, 8.4 bytes | 463 ns, 6.9 bytes | 1,135 ns, 42 bytes |
| The table's insertion, without / with that | 0.84 / 1.61 µs | 0.69 / 1.61 µs | 0.83 / 2.68 µs |
| Its overwrite | 0.83 / 0.85 µs | 0.59 / 0.73 µs | 0.80 / 0.71 µs |
| Its erase | 2.4 / 2.1 µs | 1.8 / 2.8 µs | 2.3 / 4.0 µs |
| Listing 10 keys | 58 ms / 28 µs | 40 ms / 21 µs | 47 ms / 26 µs |

With 100,000 keys, the index added 0.33, 0.40 and 1.05 µs to an insertion, and overwrites were within 4%. An overwrite only compares two counts.
The runs' length of 384 bytes is a first guess, which was not tuned.

A new key takes about 19 µs of processor time over its five copies, so the index adds 2 to 10% by these figures. For a ledger's row of 141 bytes in five copies, it adds 1% to memory.

## On real ranks

`bench/listings.py`: 6 ranks and a guest on two cores of the same machine. Where there were three runs, this is the worst.

| | No other keys | A million: before | After | Ten million: before | After |
|---|---|---|---|---|---|
| Scan of 10 keys | 1 to 12 ms | 46 ms | 4.6 ms | 567 ms | 3.9 ms |
| Put and `erase_prefix` of 10 keys | 5 to 13 ms | 51 ms | 5.4 ms | 667 ms | 2.9 ms |
| Zarr append | 0.05 to 0.11 s | 1.96 s | 0.08 s | 21.4 s | 0.02 s |
| Tree of 30 groups | 5.0 to 5.7 s | 44.5 s | 5.8 s | Not run | 2.8 s |
| Putting those keys, in the ranks' core-seconds | | 18.8 | 18.8 | 256 | 280 |
| Overwriting them | | 21.0 | 21.9 | | |
| Putting them, in a second run | | 17.1 | 17.4 | | |
| Scanning all | | 0.23 | 0.27 | | |
| `erase_prefix` of a ninth, then of the rest | | 0.41, 1.29 | **0.87, 2.79** | | |

The rows in core-seconds are single runs, and the machine's load varied by a factor of two. For puts they rule out a large cost, and no more.

Three ranks with 16 MiB each took 411,331 small keys before the change until they were `Full`, and 411,209 after it. Both restored whole into the same budget.
In the full store, a scan of 10 keys took 23 ms before, and 1 ms after.

## Still weak

- **Erasing most of a store's small keys takes twice the processor time that it did**: 3.1 µs a key instead of 1.5. Other single runs gave 1.5 to 1.8 times.
  In a profile, the index's own searches were 11% of the time, and comparing and moving bytes 14% in all. No one function stands out.
  Sorting each page into the table's order gained nothing: a ninth of the keys took 1.9 times as long as with no index, and then 1.85. Dropping the index during a large erase was not tried, as it would slow all other listings.
- A scan asks every range, so in a job of 10,000 ranks it makes 10,000 calls, however few keys it finds.
- A new primary indexes 512 keys every 4 ms, and until it is through, listings walk its table. That is 8 s for a million keys in one range.
- The index shares the caches' room, which is half of what is free, or 16 MiB. Long random keys with tiny values can outgrow that in a nearly full store.
- Dropping an index frees it in one step, of one `free` for every 200 to 400 bytes.
- A snapshot of one prefix still reads every row.
- Keys may arrive faster than an unfinished index is built, as in a restore. Just after that one the scan took 40 ms, and 4 s later 1 ms.

## A second reading

A model testing listings compared `scan`, `scan_level`, confined handles and the counts of `erase_prefix` with a set of 40,000 keys of up to 1 KB, made of NUL, 0x80, 0xff, `/` and its neighbours.
Meanwhile a guest filled the store five times, two ranks were killed and one was paused. It went on with a snapshot, and with a job that had just restored it. None of 203 prefixes gave a wrong answer.
The index lives inside the table, whose only three ways to change a row all tend it. So it does not matter which role makes a change.
