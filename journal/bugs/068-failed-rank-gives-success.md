# A failed rank gave exit code 0: under `run --respawn`, and on a spare

Rank: 1. Status: fixed. Tests: `cases.respawning.respawn_hides_last_crash`, `cases.launching.failure_on_spare_is_success`, `batch.Dispatch.ARankThatFailsOnItsSpareBeforeItJoinsFailsTheJob`.

**Found by** a model testing the operator's tools.

**How it showed.** The slowest rank aborted, the job closed before its restart had joined, and `run` exited with 0. A rank that exited with 5 on its spare did the same under `launch`.

**Cause.** A failure was forgotten once the rank was restarted, and any restart that had never joined was excused.

**Fix.** A restart marks that it has opened the store. If the job closes before that, the launcher ends it, and the failure that it was restarted for counts; under `launch --respawn` it used to wait for `HOLDFAST_TIMEOUT`.
On a spare, only a rank that is still running is excused. A failure on a lost node counts if a spare was left unused.

**Cost.** None is known.
