# One damaged or purged file breaks every snapshot that a series keeps

Rank: 1. Status: fixed. Tests: `cases.snapshots.one_damaged_file_breaks_all_kept_snapshots`, `snapshot.Sharing.TheTwoNewestOfASeriesHaveNoFileInCommon`, `snapshot.Sharing.ASaveThatMeetsDamageSaysSo`, `snapshot.Sharing.ASharedPackGetsANewDate`.

**Found by** a model that read what [bug 4210](4210-save-shares-a-damaged-pack.md) had left.

**How it showed.** Six bytes of one pack were changed after the job's end, and neither kept snapshot could be read. A save that met damage did not report it.

**Cause.** Each snapshot shared with the one before.

**Fix.** A numbered snapshot shares with the one before the newest. A shared file gets a new date, and the job logs damage that it meets. See [the decision](../saves-trust-no-name.md).

**Cost.** A series takes two whole copies again, as before packs. A job's first two snapshots are written whole, and each later one has the changes of two periods.
