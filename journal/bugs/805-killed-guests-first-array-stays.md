# A killed guest's first large array outlasted its cures, and could keep the store `Full` for good

Rank: 2. Status: fixed. Tests: `recipes.LargeArray.TheChunksOfAGuestThatDiedAtItsFirstCommitAreFreedInEitherOrder`, `recipes.LargeArray.APutGetsTheRoomOfAGuestThatDiedAtItsFirstCommit`.

**Found by** a model that tried to break the fixes of [bug 801](801-erase-prefix-starves-put-array.md) and [bug 804](804-void-head-wakes-waiters.md), which caused it.

**How it showed.** A guest was killed just before its commit on an absent key. Its chunks were still there 100 s after the key's next `put_array` and `del`, or an `erase_prefix`. If they took over half of the room, every `put_array` of the key ended `Full`.

**Cause.** Such an upload was made void only by a write or erase that came after its writer had seemed to stop, which takes a minute for a guest. An earlier one left no trace, and a write that found no room did not count.

**Fix.** The list keeps two marks in place of the version 0, silent and overtaken, and the upload is void once it has both, in either order. A write of the key overtakes it, as does an erase of its prefix, or a large put of the key that finds no room. That put then tries once more.
Counting the start of every put would be simpler, but would bring bug 804 back for two writers of one key.

**Cost.** The chunks stay for the guest's minute, where a write used to free them at once. `erase_array` of the absent key does not free them.
The open part of bug 804 is wider: the write and erase may now come before the writer seems to have stopped, and a put that finds no room counts too.
