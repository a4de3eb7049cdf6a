# `retire` ended `Full`, though it had erased the results and ended all loops

Rank: 1. Status: fixed. Tests: `cases.coordination.retire_ends_full_but_erases`, `recipes.TaskLedger.RetiringThatFailsIsUnknownIfItHasChangedAnything`, `recipes.TaskLedger.TheRepeatOfRetiringSaysWhyItFails`.

**Found by** a model testing the clients, in a store that other keys had filled.

**Cause.** It ended with the error of its first plain call that failed. `Full`, `Unavailable` and `Closed` all say that nothing has changed, as in [bug 683](683-array-write-denies-itself.md).

**Fix.** It ends `Unknown` if it has made a seal, closed a page, stored the count or erased a key. A repeat that gets no further ends with the plain call's own error, which names the cause.

**Test.** All three fail before the fix. The first unit test refuses all calls from each one on.

**Cost.** None.
