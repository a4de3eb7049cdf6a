# Snapshot numbers only rise

## The problem

A resume takes the highest number, and the next number came from a listing. The manual advises moving single snapshots out to archive them.
So a job could number its last snapshot below those in the archive, and once they were back, the next job went back to hour 3 of 30 in silence ([5300](bugs/5300-archived-snapshots-make-job-reuse-numbers.md)).
A program's own `snapshot-2` could also tie with the job's `snapshot-000002` ([5301](bugs/5301-equal-numbers-resume-older-snapshot.md)).

## Where the highest number lives

These were weighed on paper, and the last two were built.

| Place | Verdict |
|---|---|
| Nowhere: the reader orders snapshots by their origins | An origin has no time. "Sealed" does not mean "last", as a returning rank lifts the seal. And a user who renames a snapshot to go back must be obeyed |
| The saver's memory | Any process may save, and `holdfast snapshot` lives for one save |
| The view | Each save would need the council, and the last snapshot must work without one. It also ends with the job |
| A hidden file in the series | It covers every store, but scripts that list or count a series would meet a new entry |
| A file's contents | A full disk could not raise it |
| **A file's name in the claim** | A rename needs no room. The next store reads it before it removes that claim. It also keeps a purge of empty folders off `held` ([5311](bugs/5311-purge-of-empty-folders-detaches-store.md)) |
| **The primaries' memory, where there is no claim** | A detached store has none, nor one that only `launch` saves. The news of saves already goes to every primary, so this adds one kind of news and two round trips |

## When it is raised

Just after the rename. Raising it before would leave no gap, but a program that was killed between the two could never save its `snapshot-7` again.
The gap needs the saver's death within those microseconds, and then the removal of that very snapshot before the next save or start.

A program's number is compared with what has been published, and with this store's saves under way that have a higher number. One with the same number may be a dead try at the same snapshot, so that tie is settled just before the rename.

## What failed

I first put the restored snapshot's number into `newest_at_launch` for every store. The fence between a requeued job's runs compares numbers with that, and a later run draws its own from the directory.
So the number goes into the claim's mark, where both see it, and a store with no claim does not inherit it.

## Still weak

- `rm -r` of the whole directory forgets the numbers, unless the next job restores from the archive.
- A program that goes back to cycle 6 cannot save `snapshot-7` there again. It needs a new directory.
