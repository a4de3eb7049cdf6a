# If two snapshots overlap in a rather full store, puts stop for as long as a whole save takes

Rank: 2. Status: fixed. Tests: `cases.memory.second_snapshot_stops_writes`.

**Found by** a model testing the memory account.

**How it showed.** One writer overwrote blocks in a store at 75% while two snapshots were saved. At 5 MB/s a rank, the slowest put took 4.3, 7.1 and 8.5 s in three runs. With one snapshot it took 0.3 s (2 of 2), and at 1a94ae0c 0.2 s.
At 2 MB/s, blocks and a new key of one byte waited 24 s, which is a whole save. The manual says that writes wait for the disk, but here its progress lets none pass.

**Cause** (read, not proved). New with the fix of bug 2095. A rank writes one file at a time, so the cut that waits for its turn frees nothing.
It does not give way either, as `Cuts::give_way` takes a page of any cut (`Services::cut_read_at`) for its own progress.

**Fix.** Only a cut's own pages count as its progress.

**Test.** The case passed in one run.

**Cost.** Writes still wait until the patience of the unread cut is over. Its snapshot then begins again.
