# `store[a] = store[b]` copied only a large array's head, so a rename lost it

Rank: 1. Status: fixed. Tests: `cases.arrays.copied_large_array_reads_none`, `recipes.LargeArray.AMissingChunkIsAnError`.

**Found by** a model following up leads.

**How it showed.** The copy had 40 bytes, and `get_array` gave `None`, with no error.

**Cause.** Chunks are named after their key, and a head with no chunks was taken for one that is being erased.

**Fix.** A plain put refuses such a head in every language, so the error comes before the `del`. Python's `store[key]` gives an array of up to 64 MiB
with its elements, so the rename works. A missing chunk is `Lost`. The unit test fails on the old code.

**Cost, limits and options.** An error from `get_array` alone would have come after the data was freed.
