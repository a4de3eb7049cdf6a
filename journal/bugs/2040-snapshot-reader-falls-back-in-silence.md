# `get`, `scan` and `du --snapshot SERIES` answer from an older snapshot, and do not say so

Rank: 3. Status: fixed. Tests: `cases.series.snapshot_reader_falls_back_in_silence`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** If a file of the newest snapshot is short or missing, as after a copy that was cut off, they exit with 0 (or 2, "no such key") and print nothing about it. So old values pass for the newest, and `du --snapshot` as a check of a backup passes. A restore logs "passing over" for the same directory.
Promise: docs/snapshots.md, "A snapshot with a missing or short file is passed over, and logged" (docs/snapshots.md); `--help` and holdfast.h, "the newest" in the directory (docs/snapshots.md).

**Cause**: holdfast_open_snapshot in src/api/c_store.cpp and open_saved_store call newest_in_series with no log, and nothing in the answer names the snapshot that was read. The control leaves the newest snapshot whole. An error, or any word on stderr, is no fault.

**Fix.** Readers choose as a restore does, and say on stderr what they pass over, also an unfinished last snapshot. The case and its control exit with 0.

**Cost.** None.

**Later.** No broken snapshot is passed over any more: see [bug 3600](3600-resume-passes-over-broken-snapshot.md).
