# A step that every writer saved twice could stay a mix of both saves

Rank: 1. Status: fixed. Tests: `cases.checkpoints.two_saves_of_a_step_are_mixed`, `cases.checkpoints.pauses_mix_two_saves_of_a_step`, `recipes.SecondSave.ItsPutStoresNothingUntilTheFirstIsWhole`, `recipes.SavedModel.PutsOfOneStepThatOverlapEachStoreOnce`.

**Found by** a model testing the clients and connectors.

**How it showed.** Three ranks each put step 100 with state 1, and then with state 2. Rank 0 was done before the others began. All six puts were OK, but a resume gave the states
2, 1 and 1, though "a step that is put again is replaced once it has all its parts again" (3 of 3 runs; 0 of 2 if the writers keep pace).

**Cause.** Rank 0's second part took the place of its first in the unfinished save, which the others' first parts made whole.
Their second parts began a new save, which never got part 0, and which the resume discarded.

**Fix.** A part's nth put of a step belongs to that step's nth save. A second put waits until the first save is whole. If its time runs out, it ends `Unavailable` and stores nothing.
[Bug 3682](3682-repeat-joins-second-save.md) was the same mix after a failed put.

**Cost.** A writer can no longer correct its part of an unfinished step alone. [The journal](../checkpoint-saves.md) has the other options.
