# A job resumed from an older snapshot, and exited with 0, if the newest had lost a file

Rank: 1. Status: fixed. Tests: `cases.series.resume_passes_over_broken_last_snapshot`, `cases.series.broken_last_snapshot_is_passed_over`, `snapshot.Series.ANewestSnapshotThatIsNotWholeIsAnError`, `snapshot.Series.ASnapshotThatHasLostALabelIsNotTakenForAnothers`, `snapshot.Series.ANamedSnapshotThatHasLostItsManifestIsNotPassedOver`.

**Found by** a model reviewing the open bugs of rank 1, at 3d83c52e.

**How it showed.** A job closed well, and one file of its last snapshot was removed. The next job read an older value, in 3 of 3 runs and not in the control. The manual said that it would.

**Cause.** `newest_entry` took a missing or short file for an unfinished copy, logged it, and went on. Nobody had agreed to lose those writes.

**Fix.** It fails, and names the snapshot. Every reader and every resume goes through it. `HOLDFAST_SNAPSHOT_EVERY`, `--requeue` and `--respawn` allow a job to go back to its newest snapshot, and no further.

The same mistake was in two more places, found by reading:

- A snapshot that had lost its `origin` or `owner` seemed to be another store's, so a job that looked for its own took the one before. The remaining files, or the store's other snapshots, now show the loss.
- A snapshot with a name of the user's was not seen once it had lost its manifest. Its `origin` now shows it.

A folder that is still called `.partial-` was never a snapshot, and nobody was told that it was saved. Bugs 271 and 2035 deal with the writes of a job that was killed before its save ended.

**Cost.** A chain whose newest snapshot is damaged stops until the user moves that away, or names another.
