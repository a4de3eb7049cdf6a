# A job never closed if a rank moved to a spare one of whose tasks had been killed

Rank: 2. Status: fixed. Tests: `cases.launching.spares_killed_task_runs_no_rank`, `cases.launching.spare_without_a_task_hangs_job`.

**Found by** a model testing the operator's tools.

**Cause.** A node's lead posts 137 for the ranks of a task that it has seen and that is gone. It looked only once the node had ranks, so it never saw a task that died on an idle spare, and the store stayed open for a rank that nobody started.

**Fix.** It looks while the node is idle too. The job then closes, and fails with that code.

**Second fix.** The rank still did not run. The lead now starts the ranks of each task that is gone when the node takes a slot. The first test fails before and passes after.

**Cost.** Such a rank is bound to the lead's processors.
