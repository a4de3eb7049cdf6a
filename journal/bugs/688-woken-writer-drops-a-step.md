# Without `resume`, a replaced writer's late put can discard a survivor's part, and only the late one is told

Rank: 1. Status: partly fixed. Tests: `cases.ensemble.woken_writer_drops_survivors_last_step`, `cases.ensemble.woken_writer_drops_a_third_lifes_step`, `recipes.SavedModel.ASuccessorIsToldIfALatePutHasDiscardedASurvivorsPart`, `recipes.SavedModel.ASuccessorIsToldIfItDiscardsASurvivorThatLookedBesideItsRival`.

**Found by** a longer run of the check of lives, in about 1 random order in 50,000 (`--gtest_shuffle --gtest_repeat=2 --gtest_random_seed=21`).

**Cause.** The rule of [bug 680](680-last-step-dropped-in-silence.md) refuses the put that discards a part. Here that put is of an older life. The newer life's other puts find nothing to discard, and succeed. The survivor hears at its next put.

By reading, the same silence is left where the discarding handle took no ticket and nobody took one after it ([bug 690](690-survivor-of-polling-writer-is-refused.md)).

**Fix.** When a doubt discards a part that an established writer put after a look, every ticket taken before that put is outdated. The survivor's new fellows are then refused, as they are without the late put.
And of two looks with no ticket between them, neither counts as the older when deciding who is told. Three of the check's four failures in 160,000 orders were of that kind.
With puts that do not overlap, 640,000 random orders of three lives dropped a step in silence at least 29 times before, and about as many orders 6 times after.

**Cost.** One `Conflict` for a true restart, if the old writers poll and complete a step between the new life's looks and its puts. The same if a polling survivor's put is refused after a successor has looked, though no old writer puts later ([bug 806](806-early-successor-is-refused.md)). The manual has a row for the second, and for the first where a replaced writer puts during the new life's first step. Named lives pay nothing.

**Still open,** each seen only with a restart before a life's second step is whole:

- The late put discards a part in a life's first step. Outdating all looks there was tried for bug 680, and more starts without a barrier saved nothing.
- A survivor that reads no part or all had put a step ahead. Its look passes for a poll, and a successor then discards its part, with no late put at all.

`resume` avoids the bug.
