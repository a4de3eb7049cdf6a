# Restarts that had rejoined but had no copies yet kept a job from resuming

Rank: 2. Status: partly fixed. Tests: `cases.operator.partly_filled_restarts_stay_lost`, `cases.operator.empty_restart_strands_small_job`, `cases.operator.rolling_deaths_stay_lost`, `cases.operator.rolling_deaths_stay_lost_under_launch`, `cases.operator.one_lost_range_rolls_back_live_store`.

**Found by** a model testing the operator's tools.

**How it showed.** All ranks died one after another. In a job of three nodes the other restarts waited until they were given up. In one of six, all rejoined a store whose every range was lost.

**Cause.** The fix of bug 142 asked only whether `recover` would need its flag, and only while a restart waited.

**Fix.** Once every rank has been restarted, a store is also given up if no range has a holder left. Under `launch`, whose nodes end their ranks at different times, each restarts its own only when all are ended, or it would rejoin them.

**What failed.** The first fix gave up a store with any lost range. A model that tried to break it restarted each rank in turn, and much later lost one range: all the others went back to the snapshot too.

**Still open.** If some restarts were filled in time and others not, the job waits for an operator, as after any loss of a range. The first three cases then pass without a resume, which happened in some runs.
