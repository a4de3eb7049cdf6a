# A job removes the snapshots of unrelated jobs, if it resumes from one that was saved by hand

Rank: 1. Status: fixed. Tests: `cases.series.rotation_removes_other_jobs_snapshot`.

**Found by** a model testing the operator's tools.

**How it showed.** Two jobs saved `snapshot-20260101` and `snapshot-20260102` in one folder. A third resumed from the second, and saved itself there. Its first save removed the first job's only snapshot, in 3 of 3 runs and 0 of 2 controls. A job is to remove only snapshots that it saved or descends from.

**Cause.** `identity_of` in `src/snapshot/series.cpp` gives all snapshots without an origin the launch 0, so `has_ancestor` takes each lower number for an ancestor.

**Fix.** A job descends from the one snapshot without an origin that it loaded, and from no other.

**Cost.** Older snapshots without an origin stay until somebody removes them.
 A test of `Series` demanded their removal, and now demands that they stay.
