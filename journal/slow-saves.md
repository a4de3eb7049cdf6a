# A save that advances is kept

## The problem

Models testing snapshots found four ways in which a job lost a save that would have succeeded. None needed a broken disk.

| Trigger | What b9d89b05 did | Bug |
|---|---|---|
| A disk that needs 11 minutes, as for 4 TB at 6 GB/s | Took the one sync of each file for a hang, and gave up after ten | [1140](bugs/1140-slow-sync-loses-snapshot.md) |
| One file of each try syncs in 70 s | Threw all files away each minute | [1141](bugs/1141-one-slow-file-restarts-snapshot.md) |
| Rank 0 restarts more often than a save takes | Gave it the saver's role back each time | [1142](bugs/1142-restarting-saver.md) |
| A rank at its limit of threads | Failed every save | [1143](bugs/1143-thread-limit-loses-snapshot.md) |

All the while `status` said `SAFE`, and exited with 0 ([1145](bugs/1145-status-hides-failing-saves.md)).

## Seeing progress

| Option | Verdict |
|---|---|
| Count a thread that is in a sync as advancing | A hung mount would then hold `close` for ever |
| Raise the ten minutes | Any limit is too short for some disk and size |
| Write all, and then `sync_file_range` piece by piece | It frees the cut soonest. But it relies on the file system to sync only that piece, and the finder's mock does not |
| **Sync the file as it grows** | Chosen |

The step begins at 1 MiB, and doubles up to 32 MiB. It stops growing when a sync takes over a second, and half as long again as at half the step.
Two simpler rules failed on paper. A fixed 1 MiB pays a sync's fixed cost 256 times for a range of 256 MB. Doubling always would reach 330 s a step on the mock's disk, and log stalls.

The price is that a range is read only as fast as the disk takes it, so its primary keeps old values for longer. The bound is the same: one more copy of the range.

## One slow or failing writer

A primary forgot each row of a cut once it had been read, so a second writer needed a new cut, and so new files for all ranges.
Now it keeps the cut until the asker has the range's file. The asker's stand-in reads the same cut, and the first file to be finished is used. The same rule covers a primary that fails to write.

- A primary that runs short of memory first forgets the rows that were read, as it always did. Only then does it drop the cut.
- The loser of the race may be in a sync. Stopping a writer used to join its thread, which would have cost what the race gained. The thread now owns its state, and is left behind.
- Stand-ins are for fewer than half of the ranges. Otherwise a series on a node's own disk would seem to work, and the next run would not find it.

A primary's death still loses its part of the cut. A job that takes writes must then begin again. A sealed one lets the other files finish, and keeps each whose range has the same version at the next cut.
So a death in the last save costs a few files, not 4 TB.

Reading the code showed two more cases of the kind ([1146](bugs/1146-savers-undo-each-other.md)).

## Who saves

| Option | Verdict |
|---|---|
| The lowest rank that is up | The bug |
| The rank that has been up longest, or has restarted least | In a rolling restart that is always the next to go |
| Hand a save under way to the next saver | It needs the cut's versions on disk, and a second way to begin. A saver's death usually loses a range's cut anyway |
| **The lowest rank that has never been down; else by lot** | Chosen. It needs no new state: the lot is a hash of the rank and the view in which it returned |

## Threads

The writer's thread starts in `open`, and sleeps. That costs each rank one thread and 1 MiB of address space.
Stand-ins alone would not do: all ranks run the same program, so all reach the limit together, the asker too. `snapshot` still needs a thread for its task, and fails at once without one.

## What `status` knows

| Source | Verdict |
|---|---|
| List the series | It hangs exactly when it matters, and shows no cause |
| Ask the saver | Its knowledge dies with it, and lacks the saves of `launch` and `holdfast snapshot` |
| A hidden key | It would be saved and restored, and a sealed store takes no write |
| The view | One change for 16,000 ranks at each save |
| **Each saver tells every primary, and `status` takes the latest news** | Chosen. One more small call to each range for each save, and one a minute in a long one |

## Measured

The finders' scripts, once each on three busy cores. Their slow disks are mocks.

| Trigger | Now |
|---|---|
| A disk that needs 660 s | Saved in 674 s, with no stall logged |
| One file that syncs in 70 s | Saved in 60 s, at the first try |
| Rank 0 killed 21 times in 25 s | 7 saves |
| `pids.max` filled | Saved |

The cost on a sound local disk, for 1,020 MiB from six ranks, timed alternately on three busy cores: 1.85, 1.69 and 1.69 s at b9d89b05; 1.87, 1.82 and 1.82 s now.
The new build had other changes too, so the steps of the sync were not timed alone.
