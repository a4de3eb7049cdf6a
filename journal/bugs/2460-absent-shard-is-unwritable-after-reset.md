# After `recover --reset-lost`, an absent shard of an older Zarr array can never be written

Rank: 2. Status: fixed. Tests: `cases.zarr.absent_shard_is_unwritable_after_reset`, `cases.zarr.lost_shard_is_used_by_partial_write`.

**Found by** a model testing the fix of bug 2231.

**How it showed.** After a reset, a write of a whole new shard raised `Lost`, and so did a write of the whole array, in 2 of 2 runs. The message and the manual both say to write all of it again.
The control, with plain chunks, passed, and so did the case at 1a94ae0c.

**Cause**. Zarr 3.1.6 gets a shard before it writes one, even a whole one. `check_not_lost` in `absent_chunks.py` fails that get, so the write never begins.

**Fix.** The get of a whole shard that may be lost returns a stand-in, with a real index and chunks that raise `Lost` when their bytes are used (`lost_shards.py`).
A write of all of it uses none. Any read, and a write that keeps an old chunk, raises as before. If a later Zarr used the stand-in in another way, it would raise too.

| Not chosen | Why |
|---|---|
| Look up the stack for Zarr's write | It depends on private names |
| Have the user delete the shard first | Programs that go on writing after a reset would still fail |
| Return a shard of garbage | A partial write would store it |

**Test.** The case showed the fault before the fix. It passes now, also with `--control`. A second case tries partial writes, an index at the start and nested shards.

The fix of [bug 2928](2928-shard-with-edge-chunk-is-unwritable-after-reset.md) has since replaced the stand-in.
