# One crash in a `SAFE` job loses writes that leavers still hold

Rank: 1. Status: fixed. Tests: `cases.snapshots.crash_in_safe_job_of_leavers_loses_writes`.

**Found by** a model testing the operator's tools.

**How it showed.** One of six ranks crashed, and was repaired. Four left, and served on. `status` said `SAFE` and "survives any 3 more of its nodes", with a council of one. The sixth rank put a key and was killed. The four, which held it, then ended the job without its last snapshot, in 3 of 3 runs and 0 of 3 controls, and also in jobs of four and eight. The promises: a put survives any two crashes, and the last snapshot needs only one holder of each range.

**Cause** (read, not proved by a fix). Leavers that cannot go keep their copies, but give up their seats once their departure is confirmed (`CouncilUpkeep::better_council`), as in [bug 2680](2680-two-crashes-beside-leavers.md). When the only seat dies, `old_values.cpp` cannot rule out that the dead wrote alone, so the survivors give the save up and exit. Nobody has time to run `recover`.

**Fix.** While the ranks that stay and are up cannot meet the floor, leavers that have yet to hand over may sit on the council, as they may be listed. So it outlives the crash, and closes the job with its last snapshot.

A seat would keep a rank that has failed past its 5 s. So its request for a release, if only the seat stands in the way, sets `RankState::was_out`, which bars it from seats and new copies.
`sim.Leavers.ThatServeOnKeepSeatsUnlessTheyHaveFailed` has both kinds of leaver.

**Cost.** A seated leaver stays until the dead rank is restarted, `recover` names it, or the job closes, even if no list needs it. A failed one takes two more views to go.
