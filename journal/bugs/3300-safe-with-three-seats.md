# Two crashes stop a job of five nodes for good, just after a restart has made it `SAFE`

Rank: 2. Status: fixed. Tests: `cases.recovery.two_crashes_stop_safe_job_after_restart`.

**Found by** a model testing the core under random faults.

**How it showed.** Of five nodes in three domains one died and was restarted. `status` said `SAFE` with five ranks up, but three seats. Two ranks were then killed,
and no key was readable 35 s later, in 4 of 4 runs and 0 of 3 controls that waited for five seats. In the random run that first showed it, the two were started again, and never let in.
No data is lost, but only `recover` helps. The promise: five nodes in three domains outlive two crashes unaided, counted since `status` last said `SAFE`.

**Cause** (read, not proved by a fix). `Safety::state` judges ranges and blocks, and not the council. `CouncilUpkeep::review` fills seats only 130 ms after the last change
of a standing, and once every candidate has answered. So the gap is short, unless a candidate is paused. But a script that restarts ranks in turn and waits for `SAFE` meets it.

1a94ae0c has it too (3 of 3 runs).

**Fix.** `Safety::state` is `DEGRADED` while the council would outlast fewer crashes, up to two, than the best one among the ranks that answer. `status` says so, and its JSON has `council.short_of_seats`.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** `SAFE` comes a little later after a restart. It does not come while a rank that the council needs cannot be seated.
