# One slow writer stopped all saves of a model, for the rest of its life

Rank: 2. Status: fixed. Tests: `cases.checkpoints.fast_writers_take_the_slow_ones_room`, `recipes.SavedModel.TheOldestUnfinishedStepCanAlwaysBeFinished`.

**Found by** a model looking for jobs that cannot go on. Six ranks saved 30 steps in a store with room for about ten, and one rank was four times slower.

**Cause.** The others' parts of unfinished steps took all the room. The slow rank's part, which alone would have finished a step and erased an old one, ended `Full` too.

**Fix.** A writer that is ahead begins a step only if there is [room for all unfinished ones](../checkpoint-room.md).
