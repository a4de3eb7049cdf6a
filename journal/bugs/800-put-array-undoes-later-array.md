# A large `put_array` on a new key took effect twice, and undid a later `put_array`, erase or `erase_prefix`

Rank: 1. Status: fixed. Tests: `cases.arrays.put_array_undoes_later_array`, `recipes.LargeArray.ItDoesNotComeBackOverALaterWrite`, `recipes.LargeArray.ALateCommitIsRepeatedThoughOthersTidyUp`, `recipes.LargeArray.ALateCommitOfAWriterThatIsGoneIsRefused`.

**Found by** a model that read the fix of [bug 693](693-caretaker-voids-committed-upload.md), which closed only one way to it. A model testing the clients showed it too.

**How it showed.** A consumer waited for the key and replaced or erased it, and the array came back. It needs no fault: with a writer of low priority on a busy core, 20 of 20 did.

**Cause.** Whoever finds a sealed upload that the key does not name makes it void. Its commit may have yet to land, or may have been replaced already. The writer took every void upload for the first kind, and committed again.
The collector did the same to a writer that was paused for long.

**Fix.** The writer begins again only if it finds its own head, and erases it. If the head is gone, a later write has replaced it, and the put counts as having come just before that. So nobody else erases a void head, until its writer is known to be gone.
The last two tests guard that half, and pass on the old code too.

**Cost.** If a guest commits an upload that was already void, and dies or fails in the next two round trips, its head stays until the key's next write. It reads as an absent array, but plain calls see it. A caretaker used to erase it.
