# A second put of a large part never ended while another writer kept putting its own part again

Rank: 2. Status: fixed. Tests: `cases.checkpoints.second_puts_starve_a_large_part`, `recipes.SavedModel.PutsOfOneStepThatOverlapEachStoreOnce`.

**Found by** a model testing the clients, from a lead. The fix of [bug 687](687-failed-put-drops-saved-part.md) caused it. A put of 0.3 s took as long as the other writer went on, 10 s.

**Cause.** All second puts of an unfinished step shared one extra save. The first to be stored dropped it, and the others began again.

**Fix.** The low bits of a save's name say for which part it was begun, and a second put uses only a save of its own part. Every stored part goes to the step's first unfinished save, so parts are not spread over several if the step becomes whole meanwhile.
The record's format is the same.

**Cost.** About 25 bytes of the record for each second put that is under way, or that failed and was not repeated.

**Since** the fix of [bug 2333](2333-two-saves-of-a-step-are-mixed.md), a second put waits for the first save to be whole, and ends `Unavailable` if it is not.
