# A healthy spare counts as lost when the returned node that it waits to replace crashes

Rank: 3. Status: fixed. Tests: `cases.launching.old_ranks_crash_costs_healthy_spare`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** Five seconds after the old node lost power, `launch` said `node n9 is lost with rank 5` of a spare that had no fault, in 5 of 5 runs and 0 of 3 controls. It did not in 3 runs at 1a94ae0c. The promise: the ranks of a lost node restart on a spare, and only a node that is silent, rebooted or set down is lost.

**Cause** (read). `is_silent_in_store` takes a rank that is up for a sign that the spare has joined, though it is the old process. It then charges the silence of that process to the spare.

**Fix.** The view counts for or against a spare only once one of the ranks that moved there has opened the store.

**Cost.** Until then each round reads those ranks' marks.
