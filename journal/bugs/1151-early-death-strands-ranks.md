# Under `launch`, a store that died in its first second could wait for ever for a rank that had left

Rank: 2. Status: fixed. Tests: `cases.respawning.waiting_leaver_blocks_resume_under_launch`.

**Found by** that test, in one of its first two runs.

**How it showed.** The supervisor said that it restarted the ranks that had ended, and rank 0 never came.

**Cause.** It withdrew that order once the store on record was not the last that it had seen running. It had seen none, so the order stood for one round, and a task could miss it.

**Fix.** The order stands until no rank of the store on record is still marked for a restart.
