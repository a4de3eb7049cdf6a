# Without `resume`, all puts of a last step succeeded and it was not saved

Rank: 1. Status: fixed. Tests: `recipes.CheckpointLives.RandomOrdersOfThreeLivesNeverMix`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model fixing checkpoints, as a lead. Three forms then showed on real processes, each with a barrier before the first put: other processes only look; a writer plots in the first step after a restart; a survivor
that reads all parts puts before the successor does. The check of lives found a fourth, in which a start was given two steps while a monitor looked.

**Cause.** A put that took its fellows for an earlier life discarded their parts and succeeded. Only their next puts would have been told.

**Fix.** One rule, which changes no verdict on a restart: a put that discards a part which may be of its own life is refused too (`CheckpointRecord::may_be_fellows`). It replaces the exception that told only ranks in an unchanged view.
The check of lives now demands that a step is saved if all its puts succeed, and fails on the old code.

**Cost.** A true restart that makes the same calls now gets one `Conflict`: an old writer that had saved no step, or had just called `latest`, puts between the new life's look and its first put. A refused first step after a writer's
look counts as a sign that the writers poll, with the cost of [bug 442](442-polling-model-never-saves.md). A put that follows its writer's `latest` makes one more get. Named lives pay nothing.

**What failed.** Replacing all writers with the refused one: a late put of an old life then dropped a newer life's part in silence. Keeping the refusal only in the call: its repeat after `Unknown` succeeded. Outdating all looks at a refusal: more starts without a barrier saved nothing.

Parts that were put before this handle's look are beyond the rule, as discarding those is the ordinary restart. Bugs [681](681-late-starter-drops-a-step.md), [682](682-writers-that-read-back-drop-a-step.md) and
[688](688-woken-writer-drops-a-step.md) are what is left, with survivors that read no part or all and were given different steps ([bug 88](088-members-resume-apart.md)), which the check leaves out.
