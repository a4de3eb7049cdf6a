# A snapshot that is taken beside an erasure has logs with gaps

Rank: 3. Status: fixed. Tests: `cases.coordination.snapshot_beside_erasure_has_log_with_gaps`, `recipes.Logs`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** With no fault, a snapshot's log had `first()` 0, `end()` 2,000 and 1,924 records. Reading the others raises `Trimmed` (3 of 3 runs; 0 of 2 with the snapshot first). At 1a94ae0c the case showed it in 0 of 2 runs, but 30 of 90 logs raised `Trimmed` there when the erasing process was paused. The manual says that a log has no gap.

**Cause.** `RecipeRemains::defers` holds back pages and parts, but no log's records. The first scan erases those in any order while the length stands. It is bug 2744 for logs.

**Fix.** The records go in the second scan, when the length is gone. A log that has begun since has the same keys, so that scan spares what is newer than all that the first saw of the log.

**Cost.** An erasure that meets a log scans twice.

**Test.** The case failed in 3 of 5 runs before the fix. The unit test fixes the order, with an append between the scans, and fails if the records are not held back.
