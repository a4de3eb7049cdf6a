# An `erase_prefix` beside a large `put_array` left an acknowledged array `Lost` for good

Rank: 1. Status: fixed. Tests: `cases.arrays.erase_prefix_breaks_large_array`, `recipes.LargeArray.AnEraseOfItsPrefixLeavesAllOfItOrNone`.

**Found by** two models, testing the clients and the core. It needs no fault, and e3f1ec6 has it too.

**Cause.** The scan met chunks of an upload under way and erased them, but missed its list and its head, which came later.

**Fix.** `erase_prefix` erases no chunk or list itself. Once the heads are gone, it frees the chunks as any writer of the key would. An upload under way is given up in its list, and its writer begins again.
A check by the writer after its commit would not do, as the erase of a chunk may land later still.

**Cost.** About six round trips for each large array, one array at a time. The count leaves out chunks and lists. If an upload is under way while the store closes, or its list's range stores no values, the task may end with an error.
