# Saving a whole step again left it mixed after one kill

Rank: 1. Status: fixed. Tests: `cases.checkpoints.rewritten_step_is_mixed`, `recipes.SavedModel.ASecondSaveOfAStepAppearsAllAtOnce`.

**Found by** a model following up leads.

**How it showed.** Four of five ranks put a step again, and the fifth was killed. All resumed from a step that was half of each save.

**Cause.** A part's key had only the run, the step and the part, so a second put overwrote it in place.

**Fix.** Each save has a random name, and replaces the last when it is whole. The repeat of a
failed put is known by a hash of its elements. The unit test fails on the old code.

**Cost, limits and options.** Putting only some parts of a whole step again no longer changes it.
