# After a reset, an old life could resume and replace the present one

Rank: 1. Status: fixed. Tests: `cases.checkpoints.old_life_resumes_after_reset`, `recipes.SavedModel.LivesAreNumberedAfreshAfterARestoreButNotAfterAReset`.

**Found by** a model that tried to break `resume`.

**Cause.** Any number began a new life after a reset, in case that had taken the program's counter.

**Fix.** Numbers rise through resets. If the counter is lost, `resume` ends `Conflict` and names the present life.
