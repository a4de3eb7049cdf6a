# After `wait` had seen a large array, `get_array` found none

Rank: 1. Status: fixed. Tests: `cases.arrays.void_head_wakes_waiters`, `cases.arrays.void_head_wakes_waiters_after_an_erase`, `cases.arrays.void_head_of_a_killed_rank_goes`, `recipes.LargeArray.AHeadAlwaysHasItsChunksAndNoOthersStay`, `recipes.LargeArray.ALateCommitLandsOnlyWithItsChunks`, `recipes.LargeArray.OfAnOldSnapshotItIsWholeUnlessItsHeadWasVoid`, `recipes.LargeArray.TheChunksOfAFirstCommitThatNeverLandedAreFreedInTheEnd`.

**Found by** a model testing the clients, with a writer that was paused for 13 s just before its commit on an absent key.

**Cause.** Nothing fences a commit on an absent key. The collector made the upload void and freed its chunks, and the writer woke and committed. Plain calls see such a head, and `get_array` took it for none ([bug 85](085-woken-writer-voids-array.md)).
Another process's write and erase of the key did the same with no fault.

**First fix.** Silence alone frees no such upload, and nor does a write alone. It is made void once its writer is known to be gone, or has been silent and the key is written or its prefix erased. The list notes the silence in place of the version 0, so its format is the same.
A writer whose commit ends `Unknown` notes that itself, so that its repeat frees the chunks.

**Cost.** If a guest, or a rank whose end is not proven, dies in the round trip before such a commit, its chunks stay until the key is next written, its prefix is erased or the rank is restarted. That was so already for a commit that replaces a value ([bug 96](096-chunks-never-freed.md)).
A write or erase that came before the silence was forgotten, which was [bug 805](805-killed-guests-first-array-stays.md).
Checkpoints free theirs as before, as nobody waits for a part's key.

**Second fix.** An upload is still made void if its writer is silent in that round trip, and another process writes and erases the key, erases its prefix or finds no room on it. A commit that then lands now counts as the put taking effect.
Its writer leaves the head, uploads again and replaces the head by a write that is conditional on it. A reader waits for that, and ends `Unavailable` if it takes longer than a plain call may. No format changes.
Two unit tests had demanded that such a head reads as absent, and now demand `Unavailable`.

**Its cost.** The key's version rises twice for one put, as it did before. If the second upload fails, the put ends `Unknown`. If it is not repeated, or its writer dies, reads end `Unavailable` until the key is written or erased, or that rank is restarted. The error says so.

**What that left.** If that writer is a rank, is killed before its second commit and is then known to be gone, the head is erased. So a `wait` has seen a put that never ends, and that `get_array` does not find.

**Fix.** Both are deleted. The commit is guarded by the list of uploads, so a late one is refused and no head is ever void ([freeing-chunks.md](../freeing-chunks.md)).

| Other ways | Why they were not built |
|---|---|
| Keep the head of a writer that is gone, and call it `Lost` | A restarted program that computes what is absent would fail for good |
| Free nothing until the writer is known to be gone | Nothing could free a killed guest's array within its job, which was [bug 805](805-killed-guests-first-array-stays.md) |
| Store the chunks again under the same name, so that the version rises once | A collector that was paused could erase them after the put has succeeded |
| List the commit's write ID, and have the collector cancel it as `settle` does | A true fence, and not tried. Ranks give out those IDs only as they send a write, so it changes the core's path of writes and the list's format |
