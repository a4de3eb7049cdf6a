# Nodes of an earlier run replaced the new run's snapshots

Rank: 1. Status: fixed. Tests: `cases.series.old_run_overwrites_snapshots`, `snapshot.Series.AnEarlierRunNeitherSavesNorRemovesOnceALaterOneHasBegun`.

**Found by** a model testing the operator's tools.

**How it showed.** Slurm lost the nodes and requeued the job. The old ranks lived on, and soon every snapshot was theirs.

**Cause.** A series knew nothing of runs.

**Fix.** A requeued run [claims the series](../series.md) before it chooses its snapshot. An earlier run that sees the claim, or a later run's snapshot, neither saves nor removes. A save of its own that ends just too late is passed over.

**Cost.** The old ranks run on, and log a failed save in each period.

**What a later tester found in the fix.** An operator's copy of an earlier run's snapshot was passed over in silence, though it had been given the highest number
(`cases.series.newest_snapshot_is_skipped_after_requeue`). Only a snapshot that still has its own number is passed over now, and that is logged. See also bug 157.
