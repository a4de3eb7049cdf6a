# A job starts empty from a directory whose snapshot was saved under a name of the operator's

Rank: 1. Status: fixed. Tests: `cases.series.named_snapshot_is_ignored_by_restore`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The job has the manual's settings, with HOLDFAST_RESTORE naming its HOLDFAST_SNAPSHOT_DIR. The operator saves `holdfast snapshot DIR/step-1200`, as the manual names one, and is told "load it with HOLDFAST_RESTORE". The machine goes down. The next run says that DIR "has no snapshot yet", starts empty and exits with 0. With an older snapshot-NUMBER beside it, that is loaded without a word.
Promise: docs/snapshots.md, Restoring: "Set HOLDFAST_RESTORE ... to a directory of them for the newest complete one" (docs/snapshots.md). No page says that only the names snapshot-NUMBER count there.

**Cause** (shown by the control): list_series in src/snapshot/series_entries.cpp skips every other name, and OutsetChooser::as_told in src/policy/outset.cpp takes an empty list for a first run. A refusal, by `snapshot` or by `open`, would also do. Control: the snapshot is named snapshot-1200.

**Fix.** `newest_of_all` serves restores and readers, and refuses a directory in which a snapshot of another name may be the newest ([series-fence](../series-fence.md)). The case and its control exit with 0.

**Cost.** Such a job needs its operator to name the snapshot.
