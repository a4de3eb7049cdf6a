# After `wait` had seen a large array, `get_array` found none

Rank: 1. Status: partly fixed. Tests: `cases.ensemble.void_head_wakes_waiters`, `cases.ensemble.void_head_wakes_waiters_after_an_erase`, `recipes.LargeArray.ACommitThatIsOnlyLateCanBeRead`, `recipes.LargeArray.TheChunksOfAFirstCommitThatNeverLandedAreFreedInTheEnd`.

**Found by** a model testing the clients, with a writer that was paused for 13 s just before its commit on an absent key.

**Cause.** Nothing fences a commit on an absent key. The collector made the upload void and freed its chunks, and the writer woke and committed. Plain calls see such a head, and `get_array` takes it for none ([bug 85](085-woken-writer-voids-array.md)).
Another process's write and erase of the key did the same with no fault.

**Fix.** Silence alone frees no such upload, and nor does a write alone. It is made void once its writer is known to be gone, or has been silent and the key is written or its prefix erased. The list notes the silence in place of the version 0, so its format is the same.
A writer whose commit ends `Unknown` notes that itself, so that its repeat frees the chunks.

**Cost.** If a guest, or a rank whose end is not proven, dies in the round trip before such a commit, its chunks stay until the key is next written, its prefix is erased or the rank is restarted. That was so already for a commit that replaces a value ([bug 96](096-chunks-never-freed.md)).
A write or erase that came before the silence was forgotten, which was [bug 805](805-killed-guests-first-array-stays.md).
Checkpoints free theirs as before, as nobody waits for a part's key.

**Still open:** the writer is silent in that round trip, another process then writes and erases the key, erases its prefix or finds no room for a large array on it, and the commit lands after all. A paused writer and a dead one look the same there, so either this is left, or nothing could ever free a killed guest's array within its job.
That second way was not built. Nor was a reader that waits for the second upload, as the key's version would still change twice for one put. A true fence needs a write that is conditional on "absent since", which the core lacks.
