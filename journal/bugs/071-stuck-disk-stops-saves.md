# One rank's hung disk stopped all saves, with no log line

Rank: 2. Status: fixed. Tests: `cases.snapshots.stuck_disk_stops_saves_silently`, `snapshot.Save.TheAskerWritesARangeWhosePrimaryHasStalledAndSaysSo`, `snapshot.Save.FailsInTheEndIfNoFileGrows`.

**Found by** a model testing snapshots.

**How it showed.** With one rank's `fsync` held, nothing was saved or logged for 100 s.

**Cause.** "Still writing" counted as progress.

**Fix.** Writers report progress. After 60 s with none the save logs the rank, and if under half of the ranges, and at most 64, are stalled, the asker writes those itself from a new cut (`snapshot/collector`).
After ten minutes it fails. If the saver's own disk hangs, its rank logs that, and gives the last save up after five minutes. [A deputy](266-savers-own-disk-hangs.md) takes over before that.

**What was tried or considered.** Failing at 60 s was the finder's idea. But on a busy file system a large `fsync` takes longer, and such a job could then never save.

**Cost.** While a disk hangs, each save takes 60 s longer.
