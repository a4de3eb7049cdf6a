# A task whose first two owners hang is never taken over

Rank: 2. Status: open. Tests: `cases.coordination.task_of_two_hung_owners_is_never_taken`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Two of 16 ranks hang in one task. The other 14 still waited after 20 leases, in a store that was safe. It showed in 3 of 3 runs, and in none of 3 controls. At 1a94ae0c the task was finished. The fix of the slow bad task names this among its costs for small jobs, but with three copies it holds at any size.

**Cause.** `Takeovers::weigh_lapsed_lease` gives a third rank the task only with `CrashMargin::kEnough`, which no holder has in a job of three copies, even if the crash of all three would lose nothing. No time limit ends the wait, and the task is not set aside.
