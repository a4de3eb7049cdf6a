# A job whose `open` fails takes a paused job's series for good

Rank: 1. Status: fixed. Tests: `cases.series.killed_start_fences_paused_job`, `cases.series.failed_start_fences_paused_job`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** While a job is paused, a second starts, and fails as the snapshot does not fit. The first wakes, and its `close` fails, with all its data, in 4 of 4 runs and 0 of 4 controls. It passes at 1a94ae0c. The promise: of two stores in a series, only one fails.

**Cause.** `open_session` calls `Tenancy::keep` before the restore, so a failed `open` leaves its claim. `refuse_if_taken_over` yields to any claim, also that of a store which never opened.

**First fix.** A store kept its claim only once `open` had succeeded. One that was killed before then still counted as a successor.

**Fix.** A claim holds its store's record ([bug 2450](2450-unseen-healthy-job-loses-its-series.md)), so a saver can ask. It yields only to a store that has been launched and is not proved dead.
The newcomer leaves earlier claims in place until it has opened, so the paused store can still be found by a third. The case with the kill fails before and passes after.

A newcomer that is only silent may be paused too, and have acknowledged writes. It keeps the series, and the first store's error says where to save instead.

**Cost.** A save that a silent successor stops takes 3 s longer to fail.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). A start that fails now detaches a paused job, which still saves.
