# A model that went back past a bad checkpoint was later resumed from it

Rank: 1. Status: fixed. Tests: `cases.checkpoints.model_that_went_back_resumes_from_its_bad_step`, `cases.checkpoints.kill_while_going_back_leaves_bad_step`, `cases.checkpoints.going_back_under_faults_leaves_bad_step`, `recipes.GoingBack.APutBelowTheResumedStepChangesNothing`, `recipes.GoingBack.ARunningModelGoesBackByAResumeAndNotByAPut`.

**Found by** a model testing checkpoints.

**How it showed.** A model saved steps 1 to 3, and step 3 held NaN. It restarted, read step 1, and saved a new step 2, which was OK. The next resume gave step 3.

**Cause.** Only a step below the `keep` highest was refused, and no call discarded a whole step.

**Fix.** A put below the resumed step is `InvalidArgument`, and names `at_most`. Each form of resume takes `at_most`, and discards the later steps in the write that begins the life.
[The journal](../checkpoint-going-back.md) has the options.

**Cost.** A program that resumed and then put a lower step must give `at_most`.

**A put alone does not go back.** A running model may save step 2 again after step 3, and the next resume gives 3. No store could give 2 instead: a program that corrects an older step,
or repeats a failed put of it, makes the same calls, and would lose its acknowledged step 3. Nor may the put be refused, as `later_save_is_taken_for_a_repeat` holds the store to its promise that a kept step can be saved again.
So a running model says which it means, by a resume with `at_most`.
