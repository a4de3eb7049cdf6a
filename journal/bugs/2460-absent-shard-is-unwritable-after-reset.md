# After `recover --reset-lost`, an absent shard of an older Zarr array can never be written

Rank: 2. Status: open. Tests: `cases.zarr.absent_shard_is_unwritable_after_reset`.

**Found by** a model testing the fix of bug 2231.

**How it showed.** After a reset, a write of a whole new shard raised `Lost`, and so did a write of the whole array, in 2 of 2 runs. The message and the manual both say to write all of it again.
The control, with plain chunks, passed, and so did the case at 1a94ae0c.

**Cause** (read). Zarr 3.1.6 gets a shard before it writes one, even a whole one. `check_not_lost` in `absent_chunks.py` fails that get, so the write never begins.
