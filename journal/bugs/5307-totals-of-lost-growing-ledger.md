# After a reset, the totals of a growing ledger are short, with no error

Rank: 1. Status: fixed. Tests: `cases.coordination.progress_of_lost_growing_ledger_is_wrong`, `cases.coordination.totals_of_lost_growing_ledger_are_short`.

**Found by** a model testing the clients, in release 0.7.0.

**How it showed.** With 63 tasks finished, `progress` gave 8, 48 or 56. `failed` and `retry_failed` answered too, and retiring made such a count final.

**Cause.** Only claims and `results` looked for a reset, and `results` before it read its pages.

**Fix.** Every total looks once it has been taken. Retiring after a reset still works, and notes in the header that the counts may be short. A ledger that was retired before the reset keeps its counts.

**Check your data.** If release 0.7.0 retired a growing ledger after a reset, its count has no such note, and may be short.
