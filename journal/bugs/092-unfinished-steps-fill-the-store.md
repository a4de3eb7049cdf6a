# Steps that were not whole filled the store, and no restart could save again

Rank: 2. Status: fixed. Tests: `cases.checkpoints.full_store_never_discards_steps`, `recipes.SavedModel.ARestartSavesInAStoreThatUnfinishedStepsHaveFilled`.

**Found by** a model testing the ensemble calls.

**How it showed.** After one writer's death the others put until `Full`. Every later restart's puts ended `Full` too.

**Cause.** Discarded steps were erased only after the new part was stored.

**Fix.** Replacing a life is a write of its own that shrinks the record, and its steps are erased before the newcomer joins. A put that ends `Full`
first replaces the writers that it has overtaken. The unit test fails on the old code.

**Cost, limits and options.** One more write for each restart. Padding the record was considered, and is not needed.
