# Restarts that had rejoined but had no copies yet kept a job from resuming

Rank: 2. Status: fixed. Tests: `cases.operator.empty_restart_strands_small_job`, `cases.operator.rolling_deaths_stay_lost`, `cases.operator.rolling_deaths_stay_lost_under_launch`.

**Found by** a model testing the operator's tools.

**How it showed.** All ranks died one after another. In a job of three nodes the other restarts waited until they were given up. In one of six, all rejoined a store whose every range was lost.

**Cause.** The fix of bug 142 asked only whether `recover` would need its flag, and only while a restart waited.

**Fix.** Once every rank has been restarted, a store is also given up if some range has no holder left. Under `launch`, whose nodes end their ranks at different times, each restarts its own only when all are ended, or it would rejoin them.

**Cost.** In that state an operator can no longer choose `recover --reset-lost` over the snapshot. A job without a snapshot is left alone.
