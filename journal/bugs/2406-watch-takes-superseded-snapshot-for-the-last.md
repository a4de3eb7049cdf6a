# The snapshot of an abandoned close passes for the job's last one

Rank: 1. Status: fixed. Tests: `cases.snapshots.watch_takes_superseded_snapshot_for_the_last`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** A restart opened a closing job again, and its later save failed. All ranks exited with 1, and `status --watch` with 0, in 3 of 3 runs. Without the first close it exited with 3, in 3 of 3.

**Cause.** `why_unsaved` takes any snapshot that was sealed after the last view seen for the last one. `tools::why_unsaved` believes that before it reads the job's record, which has the failure.

**Fix.** The commands judge by the job's record first. Only if no end is recorded in 10 s do they look in the series, for a snapshot later than both their view and the record.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** 10 s if a saved job's end is not recorded.
