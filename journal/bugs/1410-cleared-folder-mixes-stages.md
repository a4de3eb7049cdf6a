# If the job's folders were cleared, a requeued stage resumed from another store's snapshot

Rank: 1. Status: fixed. Tests: `cases.series.cleared_folder_mixes_stages`, `Requeue.*KeepApartWithoutTheirList`, `Requeue.ASideStoreDoesNotCountOnceTheJobsDirectoryIsCleared`.

**Found by** a model reading `launch`.

**How it showed.** A script began with `rm -rf holdfast-*`, and its stages shared a series. After a requeue the first stage got the data of the second. With only `HOLDFAST_DIR` cleared, a stage got that of a store which it had opened on the side.

**Cause.** Only files in those folders said which stage had saved a snapshot. Without them, any snapshot of the batch job would do.

**Fix.** Each snapshot [records its owner](../series.md#which-snapshot-a-store-resumes-from).
