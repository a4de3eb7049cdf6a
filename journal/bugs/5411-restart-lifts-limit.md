# A restart without `HOLDFAST_LIMITS` lifted the limit on its range

Rank: 3. Status: fixed. Tests: `cases.memory.restart_without_limit_lifts_it_unseen`.

**Found by** a model testing limits.

**How it showed.** A prefix took five times its limit, and `status` did not show it.

**Cause.** Only the launch compared the ranks' limits.

**Fix.** The view carries their hash, and a restart with another is refused. Of the launch's other tests, a restart already had those of the size and the snapshot, and takes the copies and the series from the view.

**Test.** The case passes with the fix.

**Cost.** A restart needs the job's `HOLDFAST_LIMITS`.
