# A rank 0 that woke in its start discards the save that a later store is writing

Rank: 3. Status: fixed. Tests: `cases.series.woken_rank_0_discards_later_save`, `snapshot.Series.AStartDiscardsTheSaveThatAnOustedStoreBeganAfterTheClaimsWereListed`.

**Found by** a model testing the fix of [bug 4600](4600-woken-rank-0-launches-on-what-it-knew.md), whose author suspected it.

**How it shows.** Rank 0 hangs after it has claimed the series and looked at the meeting. Another store starts there and begins a save. Rank 0 wakes and removes that save's folder.
The store writes its last save again, and `close` succeeds. The saver was stopped at 30 points in and around that save, and none of 60 runs lost a write. A large save near a time limit might not finish twice.

**Cause.** `oust_others` ends only claims that were listed before the look at the meeting, but it lists the partial snapshots after that.

**Fix.** It spares a save whose claim exists and was not listed. Listing the saves with the claims would [break the fence](../saves-trust-no-name.md#a-woken-rank-0).
