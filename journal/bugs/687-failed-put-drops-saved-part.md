# A second put of a part that ended `Full` had discarded the first, so the step never became whole

Rank: 1. Status: fixed. Tests: `cases.checkpoints.refused_checkpoint_put_drops_saved_part`, `recipes.SavedModel.APartStaysUntilTheOneThatTakesItsPlaceIsStored`.

**Found by** a model testing the core. The fix of bug 190 caused it.

**Cause.** The first part was dropped before the second was stored, so any failure in between lost it.

**Fix.** The second is stored under a save of its own. One write of the record then puts it in the first's place, and drops the first.

**Cost.** Without `resume`, a writer that has called `latest` since the first still drops that at once ([bug 694](694-overlapped-rollback-mixes-step.md)). It takes room for both. If the step becomes whole meanwhile, it has the first, and the second begins a new save, as if it had come a moment later.

**Since** the fix of [bug 2333](2333-two-saves-of-a-step-are-mixed.md), only the part of a failed put is replaced in this way.
