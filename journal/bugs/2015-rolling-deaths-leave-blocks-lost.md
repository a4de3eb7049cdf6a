# If all ranks of a coded job die in turn, and are restarted, the job is LOST and never resumes

Rank: 2. Status: fixed. Tests: `cases.respawning.rolling_deaths_leave_blocks_lost`, `cases.respawning.lost_blocks_roll_back_live_store`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Twelve servers under `run --respawn` hold 1,200 blocks, and have saved a snapshot. They die in pairs, all within a second. Each restart is given its ranges' heads at once, as those are small, but few blocks are rewritten in time. So most blocks are lost and no range is. The launcher takes the store for sound, and the job stays LOST until an operator comes. With whole copies this was tests/cases/respawning/rolling_deaths_stay_lost.py.
Promise: docs/snapshots.md, "If all ranks die and are restarted, the job resumes from its newest snapshot".

**Cause** (read): is_beyond_recovery, has_wave_ended and is_settled in tools/launcher/dead_store.cpp count only ranges without a copy, never blocks without enough fragments. `launch` uses the same code. Control: all die at once. The job resumes.

**Fix.** The launchers ask `Safety` whether anything is lost, and whether repair is done. Lost blocks need no repair, so one look between two deaths could take the wave for ended. After a loss, two looks in a row must now agree.

**Test.** The first case fails at 1a94ae0c, and passes with the fix. The second guards against the opposite mistake, and passes with both.

**Cost.** After a restart, the launcher surveys a coded job every 2 s until its blocks are safe.
