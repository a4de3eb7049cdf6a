# A model that went back past a bad checkpoint was later resumed from it

Rank: 1. Status: fixed. Tests: `cases.checkpoints.model_that_went_back_resumes_from_its_bad_step`, `cases.checkpoints.kill_while_going_back_leaves_bad_step`, `cases.checkpoints.going_back_under_faults_leaves_bad_step`, `recipes.GoingBack.APutBelowTheResumedStepChangesNothing`, `recipes.GoingBack.ARunningModelGoesBackByAResumeAndNotByAPut`.

**Found by** a model testing checkpoints.

**How it showed.** A model saved steps 1 to 3, and step 3 held NaN. It restarted, read step 1, and saved a new step 2, which was OK. The next resume gave step 3.

**Cause.** Only a step below the `keep` highest was refused, and no call discarded a whole step.

**Fix.** A put below the resumed step is `InvalidArgument`, and names `at_most`. Each form of resume takes `at_most`, and discards the later steps in the write that begins the life.
[The journal](../checkpoint-going-back.md) has the options.

**Cost.** A program that resumed and then put a lower step must give `at_most`.

**The rest, fixed later.** A running model could still save step 2 again after step 3, and the next resume gave 3. That was closed by an argument: a program that corrects an older step makes the same calls.
The argument shows only that no *answer* suits both. An error does, so a put that would begin a save below the highest whole step is now `InvalidArgument`. A save that has begun can be finished.
`ARunningModelGoesBackByAResumeAndNotByAPut` asserted the old behaviour, and now asserts the error.

One put is exempt. A model of one part may take over by a put, and the writer that it replaces may have saved more since it asked for `latest`. It followed the manual, so those steps do not count against it.

**Cost.** An older kept step can no longer be saved again, and threads must begin their steps in order.
