# A sound task is set aside as failed after two of its owners were drained, and restarted on spares

Rank: 3. Status: fixed. Tests: `cases.coordination.drained_owners_fail_a_task`, `recipes.CrashingTask`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** That is what `holdfast launch` does after each `holdfast drain`. No process has crashed: each hears Closed, closes and exits with 0. The other ranks are busy until the restart is over.
Promise: docs/ensembles.md and docs/command.md; ensemble.h (a task fails once owners "have crashed, or exited without close").
With --control the drained ranks are not restarted.

**Cause** (read, and borne out by the control): Crew::was_drained in src/recipes/crew.cpp knows only each rank's present incarnation. After the restart, has_ended_unasked takes the drained one for dead, and Takeovers::review_tries counts it.

**Fix.** The view remembers the processes that had been drained, or had closed, when restarts replaced them.

**Test.** Both tests fail without the fix, and pass with it.

**Cost.** A few bytes of the view for each such restart. It keeps the last 256, and one more for each rank of the job.
