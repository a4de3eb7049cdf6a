# After a requeue, a program's second store had the first one's data

Rank: 1. Status: fixed. Tests: `cases.series.second_store_after_requeue_inherits_first`, `cases.series.second_open_after_requeue_goes_back`.

**Found by** a model that checked a changed test. f119590d has it too.

**How it showed.** The job had `HOLDFAST_SNAPSHOT_EVERY` and no `HOLDFAST_RESTORE`, and opened a store for each phase. After a requeue the second found the first one's ledger finished, ran no task, and exited with 0.

**Cause.** `launch` puts the requeue's snapshot in `HOLDFAST_RESTORE`. A later store that inherited it carried on from the newest snapshot, whatever the user had set.

**Fix.** It gets the user's own value, as in any other run.
