# A read error on a sound snapshot silently resumed from an older one, and the newer was then deleted

Rank: 1. Status: fixed. Tests: `cases.snapshots.unreadable_newest_is_skipped`, `snapshot.Series.ANewestSnapshotThatIsNotWholeIsAnError`.

**Found by** a model testing snapshots.

**How it showed.** With EIO on the newest manifest, the third run counted itself as the second.

**Cause.** Every error was taken for "not whole".

**Fix.** `BrokenSnapshot` is thrown only for a file that is missing, short or fails a check. Only that is passed over, with a log line. Any other error fails the start, and rotation leaves such a snapshot alone.

**Cost.** None is known.

**Later.** No broken snapshot is passed over any more: see [bug 3600](3600-resume-passes-over-broken-snapshot.md).
