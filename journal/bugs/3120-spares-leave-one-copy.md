# Spares replace silent holders while a range has one copy up, so one crash loses it

Rank: 1. Status: fixed. Tests: `cases.launching.spares_leave_one_copy`, `membership.View.ARestartWaitsWhileTheOnlyOtherCopyIsBeingCopied`.

**Found by** tracing why `eviction_leaves_one_copy` failed in 2 of 6 runs on crowded cores.

**How it showed.** A range's three holders were cut off, and their spares waited. One holder returned, and within 30 ms the spares had replaced the other two, which returned a moment later.
The first lost power 10 s afterwards, before repair had ended. With the returns 3 s apart, it showed in one run each before the fix and at 1a94ae0c, and in neither control.

**Cause.** `View::admission_of` kept a silent process only if it held the very last copy.

**Fix.** It is also kept while the only copy that is up is being copied, or is about to be. Waiting for two copies in any case could wait for ever, where only the restart has the room for one.

**Cost.** Such a restart waits for that repair. `View.NoJoinReplacesASilentRankThatMayHoldTheLastCopy` demanded the old rule, and now demands both halves of the new one.

`launch` had a way round this rule, which was [bug 3186](3186-two-returned-holders-are-killed.md).
