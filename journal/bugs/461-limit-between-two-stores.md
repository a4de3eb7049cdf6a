# If the save before the time limit fell between two stores of a program, the second was never saved

Rank: 1. Status: fixed. Tests: `cases.snapshots.limit_between_two_stores_is_not_saved`.

**Found by** a model testing the operator's tools.

**How it showed.** The job ran into its limit with an open store, unsaved and not requeued.

**Cause.** `launch` calls the save off once the store has finished, and asked for it only once.

**Fix.** It asks again when another store is on record.

**Cost.** None.
