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

## Restoring: the view says when it is over

No caller may be answered before all keys are loaded, or it would be told "not found". No loader's write may
land afterwards, or it could bring back a key that the user has erased.

The first design (replaced in be0a022) was a counter under the empty key. Each rank added one, the last erased it, and
the key's *absence* meant "done", so that nothing was left to show in scans. It had four faults, which share a cause:

- absence also meant "not begun", so a rank that restarted early enough opened a partly loaded store, and guests never looked;
- a count cannot say *whose* share is missing, so one death failed the restore, by timeout;
- nothing fenced a paused loader, so nobody could have taken over its share anyway;
- the fact lived in one range, so while that range was lost no rank could restart.

| Where to keep "finished" | Why not, or why |
|---|---|
| A hidden key that stays | Scans, counts and exports must all hide it; it is lost with its range; it fences only that range |
| A hidden key in every range | Fences, but needs a second barrier to write them all, and a reset range has none |
| **The view** | Every rank, restart and primary already has it; it survives all that the job survives; no table holds anything |

The first two were weighed on paper. The launch view lists one share for each rank. Ranks report shares to the council
as they report `close`, and the share of a rank that is not up falls to one that is. Two rules at the primary do the rest:

1. While its view has shares left, it refuses everything but loaders' writes.
2. Once it has none, a loader's write has no effect. This is checked when the write is *ordered*, not when it
   arrives, as a large value may wait in staging while the view changes.

A later primary has a later view, so in each range's log every effective load comes before every user's write. Loading is
therefore idempotent, which made the loader shorter: it repeats an `unknown` write where it used to settle it.

- A failure goes into the view too, and the first is final. So all ranks name the same file, and none opens.
- A bad manifest is reported only after the ranks have met. A rank does not know earlier whether it is
  rejoining, and a job that keeps only its latest snapshot has deleted the one it started from.

## Where the time goes

docs/snapshots.md has the timings. Saving blocks is bound by the pacing. Restoring small keys first took ten times as long as
saving them, with a flat profile: each key was a call, a request, a log entry on four ranks and a kept result. Loaders now sort items
by their new range into parcels of up to 32 KiB, each of which is one write and one entry. A parcel needs no check of versions, as
no user has written yet. With that and the table's faster search for rows that come in order (storage.md), 4 million keys took
4.9 and 4.5 s, against 15.6 s for the old code in a run between them, on an oversubscribed machine. Loaders still wait for each 4 MiB before reading on.

A real full disk (a 4 MiB tmpfs) and a read-only one each gave an error naming the cause, and left nothing behind.

## Still weak

- A share that is taken over is loaded again from its start, by one rank.
- A rank that stays up but is stuck on the file system keeps its share, and the others time out.
- The simulator does not restore, so the two rules are tested only on real processes.
- There is no limit on how many ranks write at once.
- Only a local file system has been tested, not Lustre, GPFS or NFS.
