# A Zarr write that has raised Full goes on, and overwrites a later write

Rank: 1. Status: open. Tests: `cases.zarr.failed_write_overwrites_later_one`, `cases.zarr.interrupted_write_overwrites_later_one`.

**Found by** a model testing the clients and connectors.

**How it showed.** `array[...] = 1` raised `Full`. The program erased other keys, and `array[-1] = 2` succeeded. A moment later that row had 1 (3 of 3 runs; 0 of 2 with room from the start).
It also shows at 1a94ae0c. The manual says that after any error but `Unknown`, a write "did not happen and never will". It allows a write of several chunks to be partial, but not to go on.

**Cause.** Zarr starts a task for each chunk, and raises the first error without cancelling the rest, with any store. `ZarrStore` raises at once, and serves those tasks as they come.
The same must follow `Lost`, `Unavailable` and Ctrl-C, which were not tried.

**Fix.** `chunk_tasks.py`: a call that fails lets no write begin, waits for those under way, and has the other tasks of its Zarr operation cancelled as the error passes their gather.

| Option | Verdict |
|---|---|
| Hold the error until the other tasks end | They wait for Zarr's semaphore, which the failed ones hold |
| Cancel them at once | The gather would raise `CancelledError`, and hide the cause |
| Mark the operation in a context variable | Zarr calls nothing of the store before it makes its tasks |

**Test.** The case showed the fault for its finder, and passes now.

**Cost.** The error waits for the writes under way. It reads two private attributes of asyncio. After Ctrl-C, which the store does not see, Zarr still goes on, so that is open too.

**Open** for its remainder, [bug 3162](3162-write-to-lost-shard-overwrites-later-one.md), which has the test.
