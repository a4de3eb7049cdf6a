# `resume_all` gave the survivors a step that had been discarded

Rank: 1. Status: fixed. Tests: `cases.checkpoints.survivors_resume_from_discarded_step`, `recipes.GoingBack.AResumeGivesNoStepThatWasDiscardedBeforeItsBarrierOpened`.

**Found by** a model testing checkpoints.

**How it showed.** Four ranks waited in `resume_all`. The fifth went back to step 2 and was killed. The four returned 3, which they could not read.

**Cause.** The fifth rank's death opened the first life's barrier, and the others entered that life by the record that they had read before they waited.

**Fix.** They read the record again after the barrier, and go round again if a later life has begun and their step is gone. Any other later life does not hold them, as fellows that have returned may be waiting for them.

**Test.** The case fails at f119590d, and passes with the fix.

**Cost.** One more get for each rank in `resume_all`.
