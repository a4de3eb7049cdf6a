# `launch` exited with 0 after a node's first task was killed, whatever that node's ranks did

Rank: 1. Status: fixed. Tests: `cases.launching.killed_first_task_hides_failed_ranks`.

**Found by** a model testing the operator's tools.

**How it showed.** With two tasks a node and no spare, one rank was killed with its task, the other exited with 3, and the job succeeded.

**Cause.** Only the first task reported for its node, and only it watched the others. So the node passed for lost, and a lost node's exit codes are left out.

**Fix.** When the lead is gone and the launch is not over, the task that gets its name leads. It posts 137 for the killed task's ranks, as for any other's. A job in which two leads of a node were killed in turn also ended with 137.

**Cost.** Each task reads the roster once more as the launch ends. A node with only one task still passes for lost when that is killed.
