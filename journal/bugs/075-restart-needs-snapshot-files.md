# A rank could not rejoin once the snapshot's files were gone

Rank: 3. Status: fixed. Tests: `cases.snapshots.restart_needs_snapshot_dir`.

**Found by** a model testing snapshots.

**How it showed.** After a purge, a restarted rank's `open` failed with "no snapshot is whole".

**Cause.** It searched the series before it knew that it was rejoining.

**Fix.** Only a rank 0 that launches a job searches (bug 74).

**Cost.** None is known.
