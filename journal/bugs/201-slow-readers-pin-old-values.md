# Each slow reader of a key that kept changing held another old value in its primary's memory

Rank: 2. Status: fixed. Tests: `sim.Room.SlowReadersDoNotEachKeepAnotherOldValueInMemory`.

It was found by looking for other memory of the kind in bug 99. A block stays on offer until its reader has it, even once the key is overwritten. Nothing bounded or counted those values. The simulated test shows it on the old code; it was not run on real processes.

When a commit replaces a value that is on offer, the value stays only if all such values but the largest fit a quarter of the rank's free room, or 8 MiB. Otherwise its readers ask again, and get the new one.
The oldest are the ones that stay. Dropping those instead would let a fast writer keep every slow reader from ever finishing.

The cost is that such a reader starts again, which a get without `retry_for` may have no time for.
