# A requeued job whose folders were all gone started empty

Rank: 1. Status: fixed. Tests: `batch.GoingBack.AlsoIfItsSnapshotDirectoryHasGoneToo`, `batch.GoingBack.ATokenMayShowThatNoLaunchHasRun`.

**Found by** a model reading the launcher.

**How it showed.** As in [bug 3862](3862-cleared-folders-hide-lost-store.md), if the script also deleted its snapshot directory, or the job had `HOLDFAST_SUBMISSION`.

**Cause.** Missing evidence passed for permission.

**Fix.** A requeued job with no list of its runs needs consent, unless its token was made in this run.

**Cost.** A job with `HOLDFAST_SUBMISSION` that is requeued before its first launch needs consent too.
