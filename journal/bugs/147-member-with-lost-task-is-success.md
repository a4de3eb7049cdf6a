# A member that had lost a task with its node counted as done

Rank: 1. Status: fixed. Tests: `cases.launching.member_with_lost_task_is_success`, `batch.Dispatch.AMemberIsNotDoneIfItExitsWithZeroAsItsNodeIsLost`.

**Found by** a model testing the operator's tools.

**How it showed.** One task had finished, and the other's node rebooted. `srun` exited with 0, and so did the job.

**Cause.** Only a failure waited for the member's nodes to report. A 0 was believed at once.

**Fix.** Every exit code waits for that. If a node is lost first, the member starts again.

**What was tried or considered.** The first fix judged the exit by the member's nodes after the move, which included the healthy spare. The case passed by its timing, and the unit test did not.

**Cost.** A member's end is noted about four rounds later.
