# All puts of a step succeeded and it never became whole, as a suspended writer was taken for a restart

Rank: 1. Status: fixed. Tests: `cases.promises.checkpoints_under_fire`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** the check of the promises (F26 in [promises.md](../promises.md)).

**How it showed.** One writer was kept out for 8 s after a pause, and a slow starter's first put discarded the step.

**Cause.** A writer that was down counted as a restart, even if it was only suspended. The manual had been changed to say so.

**Fix.** Only a writer whose process died or was replaced counts. The manual again promises that a suspension is no restart. The unit test fails on
the old code.

**Cost, limits and options.** The scenario shows the fault only in some runs, so the unit test is the evidence. With the new rule it still failed in 1 of 8 runs: two processes had resumed from different steps, and the later one replaced the earlier in silence. It now gets `Conflict` (`recipes.SavedModel.ASlowStarterThatResumedFromALaterStepIsTold`).
