# Restarts that had rejoined but had no copies yet kept a job from resuming

Rank: 2. Status: fixed. Tests: `cases.respawning.restarts_without_council_never_serve`, `cases.respawning.partly_filled_restarts_stay_lost`, `cases.respawning.empty_restart_strands_small_job`, `cases.respawning.rolling_deaths_stay_lost`, `cases.respawning.rolling_deaths_stay_lost_under_launch`, `cases.respawning.one_lost_range_rolls_back_live_store`, `cases.respawning.single_death_rolls_back_store_with_old_lost_range`.

**Found by** a model testing the operator's tools.

**How it showed.** All ranks died one after another. In a job of three nodes the other restarts waited until they were given up. In one of six, all rejoined a store that had lost some or all of its ranges.

**Cause.** The fix of bug 142 asked only whether `recover` would need its flag, and only while a restart waited.

**Fix.** A store is also given up if it has lost a range, and every rank has died since it last had all the copies that it could have. The launcher notes each restart, and drops those notes when it sees that repair is done.
It fetches the view only while there are such notes. Under `launch`, whose nodes end their ranks at different times, each restarts its own only when all are ended, or it would rejoin them.

**What failed.** The first fix gave up a store with any lost range, once every rank had ever been restarted. A model that tried to break it restarted each rank in turn, and much later lost one range: all the others went back to the snapshot too.
The second gave up only a store with no range left, so a partly lost one waited for an operator.
The third never saw repair as done in a store with a lost range, so single deaths at any later times added up to a rollback. A model that tried to break it found that. Lost ranges are now left out once the deaths have spared a rank.

**Cost.** The ranges that such restarts had saved go back to the snapshot too. The launcher looks every 2 s, so it may miss a shorter calm between two deaths.

**Restarts that hold every range, but lack a council,** were left to the operator, in 1 of about 50 runs. `recover` then loses nothing, where a resume would.
The launcher now runs it, if every rank has died, it has seen each end, and no node is lost. It is refused, as an operator's would be, if a rank answers or the copies may be old. The first test fails before and passes after.
