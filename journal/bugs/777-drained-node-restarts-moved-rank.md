# When a store resumed, a drained node started a rank that had moved to a spare, and the job never ended

Rank: 2. Status: fixed. Tests: `cases.leaving.drained_node_restarts_moved_rank`.

**Found by** a model that tried the fix of [bug 772](772-killed-task-blocks-resume.md) on a spare. That fix is not its cause.

**Cause.** A drained node kept its list of ranks that had ended, and started them again when the store went back to a snapshot. If it did so before the spare, the spare did not, and the supervisor waited for ever for the spare's exit code.

**Fix.** A node whose ranks have moved starts none of them, as for a restart after a failure.

**Test.** The two nodes race, so the case pauses the spare's task. Without the pause, the old code passed it twice.
