# After a pause of two ranks, puts of blocks end Full in a store that is nearly empty

Rank: 3. Status: fixed. Tests: `cases.memory.woken_keeper_makes_empty_store_full`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Sixteen ranks are filled to three quarters with blocks. Two are paused for two seconds, and the job erases all blocks meanwhile. When they wake they still have their fragments, and are sent new ones before they have asked which are needed. They soon refuse them. For a moment that fails puts of blocks, at once and despite retry_for. One paused rank does the same.
Promise: docs/settings.md and docs/api.md (Full means that the budget is used up; erasing cures it), and docs/guarantees.md (a pause is outlived).

**Cause** (read): Stripes::drop_unneeded sends no Drop to a keeper that is not up. Keeper::on_view lists its fragments only 1 to 2 s after its return. Keeper::ask_for_room in src/coding/keeper_inventory.cpp lists no names, so its answers free nothing, and Keeper::review then says kFull. Scatter::on ends the whole scatter for that one keeper. The control pauses nobody.

**Fix.** A keeper that may have missed Drops is unsure until its primaries have judged all its fragments anew, for 2 s at most. Meanwhile writes wait where they would have ended `Full`, and a lack of room makes it list at once.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** After a failover, a store that is really full may take up to 2 s to say so.
