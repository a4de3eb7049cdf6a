# A restart of guests in a model's first step can mix that step, if it puts its parts in another order

Rank: 1. Status: partly fixed. Tests: `cases.ensemble.restart_in_first_step_mixes_parts`, `cases.ensemble.first_step_in_another_order`, `recipes.SavedModel.AFirstStepIsTakenBackOnceItsWriterShowsThatItWasARestart`.

**Found by** the check of every order, while fixing [bug 83](083-guest-restart-is-missed.md).

**How it showed.** A guest puts part 0 of two and is killed. Its successor calls `latest`, gets nothing, and puts part 1 first. The step is whole.

**Cause.** Those are also the calls of a slow starter in a program with no barrier, which must work, and the job does not know when a guest dies.
From the second step on, the successor has read part 0, which shows the restart. Ranks' deaths are in the view.

**Fix so far.** When the successor goes on to put part 0, the old part is taken out and the new one completes the step. Until then the step is mixed. The manual asks for the same order in every life.

**What is left to try.** A call that names a handle's parts, or a gateway that reports its guests' deaths. Treating every late look as a restart is safe, but programs with no barrier would never save.
