# An array's erase or put ended `Full` or `Closed`, though it had taken effect

Rank: 1. Status: fixed. Tests: `cases.arrays.erase_array_ends_full_but_erases`, `cases.arrays.drained_erase_array_ends_closed_but_erases`, `recipes.LargeArray.AnEraseStoresNoValue`.

**Found by** a model testing the core, on a range with no room for a copy, and on a rank that was drained.

**Cause.** The old chunks are freed after the write, and only `Unavailable` from that was turned into `Unknown`. Freeing began by marking the upload in its list, which such a range refuses.

**Fix.** Any failure after the write is `Unknown`, in small and large puts, erases and a checkpoint's put. A committed upload that the key no longer names is freed with no mark, so an erase stores no value.

**Cost.** None; it saves a write. A drained rank cannot repeat the call, so its chunks stay until another process writes the key as an array.
