# A paused writer made an acknowledged large array read as absent

Rank: 1. Status: fixed. Tests: `cases.arrays.woken_writer_voids_array`, `recipes.LargeArray.ALateCommitOfAGivenUpUploadDoesNotVoidTheNextArray`.

**Found by** a model testing the ensemble calls.

**How it showed.** A writer was paused before its commit on an absent key. The key was written and erased, which freed its chunks. It woke and
committed, and a third writer took that for a newer array and gave its own up.

**Cause.** Version 0 comes back after an erase, so an upload that was given up could still commit.

**Fix.** Such an upload stays listed as void. A head counts only once the list confirms it, which any reader may do. A void head reads as absent and
beats nobody, and its writer erases it and begins again. The unit test fails on the old code. Since [bug 804](804-void-head-wakes-waiters.md) the writer replaces that head, and readers wait for it.

**Cost, limits and options.** A placeholder head would have avoided version 0, but would wake `wait` before there is an array. Keeping a sealed
upload's chunks would leak those of dead guests. Reading a large array costs one more small get. A dead guest's void entry stays, at about 60 bytes,
and a plain `get` can see a void head.
