# A drain waits for its whole timeout if the others have no room for the floor's copies

Rank: 2. Status: open. Test: `cases.memory.drain_that_floor_forbids_never_returns`.

**Found by** a model testing the fixes of evictions, leaving and draining.

**How it showed.** Eight nodes were filled until puts ended `Full`, and three were drained. The ranks served on, and the command timed out, which takes an hour by default.
It referred to `status`, which said `SAFE` and `FULL`, with "nothing to do" for repair and no word of the drain. That was so in 3 of 3 runs and 0 of 1 control, and at 1a94ae0c too.
It also showed once with coded blocks, for two of nine nodes. No data was lost.
The manual says since the fix of [bug 2900](2900-drain-of-full-store-never-returns.md): "If no other rank has room for some copies, the ranks still go, and the command exits with 1."

**Cause** (read, not proved by a fix). The ranks rightly stay while the floor or a block needs them. But `is_done` in `cli/drain.cpp` asks about room only once they have all gone.

**Rank.** It was filed as 3, but the command hangs for an hour.
