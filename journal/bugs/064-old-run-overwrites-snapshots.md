# Nodes of an earlier run replaced the new run's snapshots

Rank: 1. Status: fixed. Tests: `cases.operator.old_run_overwrites_snapshots`, `snapshot.Series.AnEarlierRunNeitherSavesNorRemovesOnceALaterOneHasBegun`.

**Found by** a model testing the operator's tools.

**How it showed.** Slurm lost the nodes and requeued the job. The old ranks lived on, and soon every snapshot was theirs.

**Cause.** A series knew nothing of runs.

**Fix.** A requeued run [claims the series](../series.md) before it chooses its snapshot. An earlier run that sees the claim, or a later run's snapshot, neither saves nor removes. A save of its own that ends just too late is passed over.

**Cost.** The old ranks run on, and log a failed save in each period.
