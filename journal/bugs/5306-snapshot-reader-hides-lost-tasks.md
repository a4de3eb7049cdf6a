# A snapshot's reader gives what a reset has left of a growing ledger as if that were all

Rank: 1. Status: fixed. Tests: `cases.snapshots.snapshot_reader_hides_lost_tasks_of_growing_ledger`, `users.old_ensemble`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** The job said `Lost`, but its last snapshot gave 448 of 600 results and no error.

**Cause.** A reader had no crew, so each recipe guessed for itself: ledgers that there had been no reset, and checkpoints that there had been one.

**Fix.** A reader answers for the crew from the files `reset` and `reset-ranges`, and the recipes lose their branches for snapshots. Release 0.7.0 wrote those files, so its snapshots say `Lost` too.
