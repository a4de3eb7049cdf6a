# Snapshots and restore

## The problem

4 TB must reach the shared file system while the job runs and nodes fail, and come back in a job of
another size. A snapshot must have every put acknowledged before it began, and be whole or absent.
It need not be one instant: that would take either a stop of all writes or old versions of every row.

## Saving: polls, and nothing in the protocol

| Option | Why not, or why |
|---|---|
| The asker reads everything and writes it | 4 TB through one 25 Gb/s link takes 21 minutes |
| Each rank forks, and the child writes its tables | A fork in an MPI process is unsafe on some interconnects, and copy-on-write can double memory |
| Primaries walk their tables directly | A deposed primary would save stale rows; it needs its own confirmation rule |
| **Primaries read their range through ordinary confirmed reads** | Correct whoever reads, so a failover needs no rule at all |

These were compared on paper; only the last was built. The asker polls every range, and the first poll
that reaches a rank starts it writing. After a failover the next poll reaches another rank, which has
never heard of the snapshot and so starts. The two may write at once, which is why each attempt has its
own file name and the manifest lists the winners. No state about snapshots is replicated.

The files reuse the link framing, so one reader, fuzzed once, parses both. The price is that a change
to the codec would change the format; the committed sample makes that a failing test.

A frame's checksum cannot show that frames are missing from the end, or that two good files were swapped.
The manifest therefore has each file's length and hash. The test flips and cuts the sample's files at
every one of their first 300 bytes.

## Versions must not go back

The highest version in the files is not enough. A key written after a failover and then erased leaves
no trace, yet a client may still hold its version, and a `put_if` with it could win against an
unrelated new value. So each primary reports its range's generation, and the new job starts above the
highest. The asker's own view would not do, as it may be behind. `RestoresAtOtherSizesAndVersionsNeverGoBack`
builds this case on real processes.

## Restoring: a barrier that leaves nothing

No rank may return from `open` before all keys are loaded, or it would be told "not found".
A counter under a reserved name would show in scans, and erasing it afterwards races with slow ranks
that have yet to read it. Turning it round removes the race: the *absence* of the key is the signal.
Each rank adds one to the empty key, which users cannot name, the last erases it, and all wait to see it gone.

- A rank that finds damage overwrites the counter with its message, so every rank reports the same file.
  All then close the job together; had the finder just exited, it could take the message with it.
- An `unknown` write is settled, never simply repeated. The first attempt could land after the
  barrier and bring back a key that the user has erased meanwhile.
- "A rejoining rank does not restore" was first taken to mean that it does nothing. Then a rank that died
  while loading and was restarted would open a half-loaded store. Now every rank creates the counter
  before it loads, and a rejoining rank waits for it to be gone.
- A bad manifest is reported only after the ranks have met. A rank does not know earlier whether it is
  rejoining, and a job that keeps only its latest snapshot has deleted the one it started from.

## Where the time goes

docs/snapshots.md has the timings. Saving blocks is bound by the pacing. Restoring small keys is about ten times slower than
saving them, because each is an ordinary replicated write to four copies. Its profile is flat, the largest
entry being the table's search at 7%. A bulk load path would be faster, but would need its own safety argument.

A real full disk (a 4 MiB tmpfs) and a read-only one each gave an error naming the cause, and left nothing behind.

## Still weak

- A rank that dies before it has loaded its share fails the restore, and only by timeout. Others could
  take its files over, but would have to fence its writes in case it was only paused.
- A rank that dies and rejoins before *any* rank has created the counter would see no restore under way.
  Creating it is each rank's first call, so the restart would have to beat all of them.
- While the counter's range is lost, a restarted rank of a restored job cannot open, as it cannot see that the restore ended.
- A failed primary's file is written again from the start.
- The rate of 128 MiB/s a rank is fixed, and there is no limit on how many ranks write at once.
- Only a local file system has been tested, not Lustre, GPFS or NFS.
