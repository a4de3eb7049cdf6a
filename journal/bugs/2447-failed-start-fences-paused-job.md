# A job whose `open` fails takes a paused job's series for good

Rank: 1. Status: fixed. Tests: `cases.series.failed_start_fences_paused_job`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** While a job is paused, a second starts, and fails as the snapshot does not fit. The first wakes, and its `close` fails, with all its data, in 4 of 4 runs and 0 of 4 controls. It passes at 1a94ae0c. The promise: of two stores in a series, only one fails.

**Cause.** `open_session` calls `Tenancy::keep` before the restore, so a failed `open` leaves its claim. `refuse_if_taken_over` yields to any claim, also that of a store which never opened.

**Fix.** A store keeps its claim only once `open` has succeeded. One that is killed before then still counts as a successor, as nothing tells it from one that is paused.

**Cost.** None.
