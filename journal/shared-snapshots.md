# Snapshots that write what changed, and an index to read them by

## The problem

With 1 MB changed, a snapshot rewrote all 408 MiB. Hourly ones of 4 TB would write 120 TB in a run. A whole save took 2.4 times the disk's own time.
A get from a snapshot read a whole range's file, and a scan or a get of an absent key read every file.

## The rules

The choice of the base, the checks of a link and the hasty save's sharing [have changed since](saves-trust-no-name.md).

| Rule | Where |
|---|---|
| A page of a cut only lists its blocks. The writer asks for each that it lacks, and gets the gathered value itself | `wire/listed_block`, `Op::kExportBlock` |
| Blocks go into a pack. An earlier pack is hard-linked, under a name of the writer's own | `snapshot/block_packs` |
| A block is shared only within one launch, and only if its key, version, size, checksum and drawn digest all match | The same |
| A block is read back before it is shared, at the pace of a write. A hasty save shares nothing | The same |
| A pack is written anew after eight shares, if under half of it is wanted, or if it is newer than its range's file | The same |
| The base is the launch's newest snapshot in the same directory. A hasty save is never one, as it may not be synced | `snapshot/earlier_parts` |
| After a lost cut, finished files are the base, and a writer goes on from its unfinished pack | `snapshot/collector`, `writer` |
| Rows are sorted in runs of 4 MiB. The manifest has the hash of the root, and each level the checksums of the next | `snapshot/index`, `part_writer`, `part_reader` |
| Files are written past the page cache, but for a hasty save | `snapshot/stream_file` |
| A rank writes 128 MiB/s, or its share of 8 GiB/s if that is more | `snapshot/writer` |

Which keys and versions a snapshot has always comes from one cut. Sharing only decides where the bytes of a listed block come from, so it cannot mix instants.

## Choices

These were weighed on paper.

| Question | Rejected | Why |
|---|---|---|
| What is unchanged? | Whatever is no newer than the last cut | It trusts the order of versions across resets and restores. A match needs no order |
| Which snapshot is the base? | The last that the writer remembers | A new primary remembers none, so a failover would rewrite its range |
| | The last that any rank remembers, wherever it is | A user who turns to another file system because the first hangs would hang again |
| How does a writer learn of it? | It reads the base's manifest | 16,000 writers would read 16,000 entries each. The asker's list has records of one width |
| What is a link called? | As the pack was | A stand-in and a slow primary would share names, so one's cleaning could take a published file |
| When is a pack waste? | By the last save's count | A state that is 90% overwritten would carry each old pack for one more snapshot. Pages come in hash order, so the first is a fair sample |
| When are packs renewed? | A ninth of them at each save | Every save would write 11%, and none under 5% |
| One sorted index for a range? | Yes | The writer would hold all keys of its range, or merge on disk |
| Write blocks straight from their memory? | Yes | They are not aligned, and padding would be bytes that no checksum covers. The copy is about a tenth of a save's processor time |

## Measured

`bench/snapshot_changes.py`: 16 nodes as processes on three cores, with a local disk. Other work kept the machine's 32 cores full, so calm p99s were 4 to 6 ms, where a quieter run gave 0.9.
Old and new ran in turn, three times, before shared blocks were [read back](#a-second-reading). "Disk" is 16 threads that write and sync as many bytes in pieces of 1 MiB.

| | 3d83c52e | Now |
|---|---|---|
| **400 MiB in blocks of 1 MiB.** Disk: 0.12 to 0.15 s through the cache, 0.23 to 0.33 s past it | | |
| Whole, s | 0.51, 0.44, 0.50 | 0.38, 0.35, 0.40 |
| 1% changed: s; MB written | 0.44, 0.43, 0.45; 419.5 | 0.03, 0.02, 0.04; 4.3 |
| p99 of about 50 puts in a whole save, ms | 21, 16, 12 | 12, 12, 15 |
| **4,000 MiB in blocks of 8 MiB.** Disk: 1.1 to 1.3 s, and 1.4 to 2.9 s | | |
| Whole, s | 3.21, 3.06, 2.92 | 2.23, 2.05, 2.23 |
| 1% changed: s; MB written | 3.07, 2.87, 3.06; 4,194 | 0.05, 0.06, 0.06; 42 |
| p99 of puts in a whole save, ms | 32, 26, 28 | 20, 19, 13 |

What each change gains, at 4,000 MiB. The first row is one run.

| Variant | Whole, s | p99, ms |
|---|---|---|
| 3d83c52e, in the same minute as the row below | 5.30 | 44 |
| Blocks are not copied into pages and out again; no page cache; 256 MiB/s a rank | 2.56 | 14 |
| No pace, through the page cache | 1.85, 1.93, 3.28, 2.37 | 45, 38, 48, 50 |
| **No pace, past the cache** | 1.85, 2.13, 1.80, 2.28 | 19, 10, 18, 17 |
| And the writer leaves its calls to the rank's thread | 1.55, 2.23, 2.56, 1.83 | 26, 19, 46, 20 |
| And has `SCHED_BATCH` | 4.02, 1.72, 1.92 | 11, 20, 26 |
| And is niced by 10 | 2.42 | 11 |
| Past the cache, at 64 MiB/s a rank | 5.27 | 12, against a calm 6 |

I expected writing past the cache to gain time. It gained latency instead. I also expected the writer's driving of the rank's loop to cause the tail, and it does not.
A nice value was not kept, as a busy model would then starve the last save.

**Two targets are missed.** A whole save takes 1.8 to 2.1 times the disk's best time at 4,000 MiB, and 2.3 to 3.3 times at 400, against a target of 1.3. Against the disk's time past the cache it is 0.7 to 1.6.
The p99 is 2 to 5 times that of a noisy calm, and 15 to 23 times that of a quiet one, against a target of 3.
By `perf`, a save of 4,000 MiB takes about 3.6 s of processor time, of which the largest parts are the sockets' copy, the copy into the buffer and the hashes.
So keeping up with this disk needs all three cores, and small calls then wait for one. The targets may be met with a core or more for each node, which was not measured.
A writer does not gather its next block while it writes the last, which is the next thing to try where cores are spare.

**Reading**, with 6 ranges of 128-byte values, from the page cache. One run each, with the opening.

| | 400,000 keys: before; now | 4 million keys: before; now |
|---|---|---|
| One get, MB read | 10; 0.013 | 102; 0.014 |
| A get of an absent key, MB | 61; 0.013 | 611; 0.014 |
| A scan for one key (for 11, of 4 million), MB | 61; 0.12 | 611; 1.1 |
| The same, ms | 194; 2.4 | 1,953; 2.8 |
| 20,000 gets, ms | 350; 752 | 2,350; 273 |
| Saving, s | 0.16; 0.19 | 1.03; 1.36 |
| Restoring, s | | 5.4; 6.2 |

So the index costs a store of small keys a quarter to a third more time to save, and 7 bytes a key. A scan for one key still reads a leaf of each run: 0.2% of the snapshot.

## One prefix

The writer drops the other keys of each page, so such a save still walks all rows, but gathers only its own blocks. It shares nothing in either direction.
It may become the only copy, and a shared pack would put other keys' bytes into an archive.

## What failed

- A simulated save under constant freezes, once it waited before each block instead of each megabyte, met four times the freezes. In one seed of 20 the cut's owner then stayed suspended until the test gave up.
  It waits once a megabyte again. A real save takes a new cut after 30 s of that.
- Two cases need a last save that outlasts a restart, and had it from the pace. Both now get the old rate from a mock of a slow disk.
  For one, whose last save shares every block, the mock slows reads too.

## A second reading

A model testing shared snapshots tried these on real processes.

| Tried | Found |
|---|---|
| One byte of a pack changed, with its date kept | [Bug 4210](bugs/4210-save-shares-a-damaged-pack.md): every kept snapshot was unreadable, though each save succeeded |
| 274 saves of 9 ranks on a slow disk, under ordered writes, 19 kills and 18 pauses. Some had two savers at once, or 64 MB a rank. The previous snapshot was removed before each was read | Each was exactly the store after some write, no older than the last acknowledged. 48 of them read back |
| A snapshot of 3d83c52e with values of 0 to 64 MiB, an array, checkpoints, a ledger and a log, restored and saved again, also on tmpfs | All whole, also after `cp -r` and `tar`. 3d83c52e refuses format 2 by name |
| The cases of snapshots | `leftover_partial_stops_all_saves` missed its trigger, and no longer filled its disk. Its mock now refuses links |

Reading back costs time, and no writes. With 1% changed, 400 MiB take 0.15 and 0.16 s instead of 0.03, and 4,000 MiB take 1.05 s instead of 0.06, against 1.94 s for the whole (one run).
Where the pace binds, such a save takes as long as a whole one. It is worth that: a save that succeeds has written or read each of its bytes.
Two series of packs, used by turns, would need no reads, but a save could still succeed and be unreadable.
A hasty save cannot read back, as it must not go at the server's speed. At first it shared unread, and so could succeed, be unreadable, and let the only good copy die with the job. It now shares nothing, as before packs.
That gives up a real gain, as a save of 1% would end in time far more often. Publishing it shared, and then checking it and saving again if need be, would have both. That is not built.

## Still weak

- A dead writer's unfinished pack is lost, as is a file that was finished since the asker's last poll. They take room until the save ends. If the asker dies, all of its save's work is lost.
- A writer's index, about 5 MiB and 200 bytes for each block, is outside the memory account, as its pages were.
- Values of up to 128 KiB are written every time.
- Only ext4 has been timed, and FUSE was not tried. Direct writes of 1 MiB may be slower than cached ones on NFS or GPFS.
