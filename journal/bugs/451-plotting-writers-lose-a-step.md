# All puts of a last step succeeded and it was not saved, if two writers had each read a whole step

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 441](441-rollback-that-reads-all-parts.md), which caused it. It needs no fault, and e3f1ec6 does not have it.

**Cause.** The put that would complete the step took itself for a rollback, replaced the other writer and succeeded. Only that writer's next put would have been told.

**Fix.** That put ends `Conflict`, and replaces nobody.

**Cost.** Survivors that do go back and read all parts get one `Conflict`, now whichever of them puts first.

**Left open at b9d89b05** without `resume`: the step is not saved. The calls are exactly those of bug 441, where saving it mixes two lives. That one writer looked before the other's put is no sign of a poll, as a survivor may learn of a restart late.

| Calls | Writers that plot | A rollback |
|---|---|---|
| `a` calls `latest`, and reads all parts | It plots step 2 | It goes back to step 2 |
| `b` puts its part of step 3 | | `b` has not heard of the restart yet |
| `b` calls `latest`, and reads all parts | It plots step 2 | It goes back to step 2 |
| `a` puts its part of step 3 | The step must be whole | The step must not be whole |

No rule can tell these apart. What is left is a `Conflict` in the first, and no wrong answer.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
