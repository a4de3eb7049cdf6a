# Rotation kept a damaged snapshot, and deleted a whole one

Rank: 1. Status: fixed. Tests: `cases.snapshots.damaged_snapshot_counts_as_kept`, `snapshot.Series.NeitherABrokenSnapshotNorAnUnreadableOneCountsAsKept`.

**Found by** a model testing the operator's tools.

**How it showed.** A run passed over a truncated snapshot, and then counted it as one of its two.

**Cause.** Rotation counted names.

**Fix.** It counts only whole ones (bug 61).

**Cost.** Each rotation looks at the lengths of the kept snapshots' files.
