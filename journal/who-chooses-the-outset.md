# No node's view of the files decides alone what a job restores

**The problem.** Rank 0 alone claimed and searched a series. If its node lacked the mount, the job started empty ([bug 3183](bugs/3183-rank-0-without-mount-starts-empty.md)). If it could not read, the start failed ([bug 2762](bugs/2762-unreadable-manifest-fails-restore.md)).

**The rule** (`bootstrap/outset_choice`). Every rank registers the highest number that it sees in `HOLDFAST_SNAPSHOT_DIR` and `HOLDFAST_RESTORE`. One rank then claims and chooses, and must see as far.
That is rank 0. If it cannot read, it withdraws its claim, and asks up to three other ranks in turn, on other nodes if there are any.

- A rank looks only once rank 0 answers, as that program may clear the series just before its `open`.
- The chooser looks last, so a job that still saves in the series that is restored causes no mismatch.
- A node that lacks the mount still fails the start, whichever it is. It cannot be told from a mistyped path, and a job with such a node could not save.

| Other way, not built | Why not |
|---|---|
| Every rank searches the series | Each would look at every file of the snapshot |
| Every rank checks the choice in its roster | It may by then see a snapshot that is newer than the choice |
| Rank 0 takes another rank's word for the newest snapshot | Its lineage and its list of earlier stores would lack what it could not read |

**What failed.** At first rank 0 asked another rank after any failed read. One that could not enter its own series then started a job whose every save failed.
So in a job that saves itself, it must first have written and read its claim (`cases.series.job_that_could_never_save_starts`).

**Limit.** If the rank that was asked dies while it chooses, and is not restarted, the start times out with rank 0's error.
