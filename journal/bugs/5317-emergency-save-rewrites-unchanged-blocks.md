# An emergency save writes all blocks anew, and so is killed, though few have changed

Rank: 1. Status: fixed. Tests: `cases.snapshots.emergency_save_rewrites_unchanged_blocks`, `cases.snapshots.emergency_save_passes_damage_on`, `snapshot.Sharing.AHastySaveSharesAllThatItCanAndIsNotShared`, `snapshot.Sharing.AHastySaveThatHasSharedDamageSavesAgain`.

**Found by** a model that read the proof in [bug 2035](2035-slow-save-is-cut-short-by-killwait.md) again.

**How it showed.** With one block of 120 changed, a slow disk and 5 s left, the save never appeared, and the last writes were lost.

**Cause.** Since [bug 4210](4210-save-shares-a-damaged-pack.md) it shared nothing, as it had no time to read shared blocks back.

**Fix.** It shares all that it can, appears, and only then reads them back. If one is damaged, it saves again with no shared file, and then removes the first. It reports success only after that. See [the decision](../saves-trust-no-name.md).

**Cost.** If a shared block is damaged and the kill comes before the second save, the snapshot gives an error where a whole rewrite might have been in time.
