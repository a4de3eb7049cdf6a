# `get_range` and `holdfast get` gave the head of an array above 8 MiB as its data

Rank: 1. Status: fixed. Test: `cases.arrays.range_of_large_array_is_its_head`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** `stat` gives 9 MiB, and `get_range(key, 2, 8)` then succeeds with 8 bytes that are no elements. For an array of 7 MiB it gives elements. `holdfast get field > field.bin` wrote 40 bytes and exited with 0.

**Cause.** Both read the key's own value, which only names the chunks. A plain `get` does too, but its size shows that.

**Fix.** A value of up to 128 bytes is never cut where it is stored, so the caller sees a whole head and refuses the range. An empty range, which `in` uses, still works.
`holdfast get` reads as Python's `store[key]` does, and refuses an array above 64 MiB.
