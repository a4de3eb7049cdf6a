# A task whose first two owners hang is never taken over

Rank: 2. Status: fixed. Tests: `cases.coordination.task_of_two_hung_owners_is_never_taken`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Two of 16 ranks hang in one task. The other 14 still waited after 20 leases, in a store that was safe. It showed in 3 of 3 runs, and in none of 3 controls. At 1a94ae0c the task was finished. The fix of the slow bad task names this among its costs for small jobs, but with three copies it holds at any size.

**Cause.** `Takeovers::weigh_lapsed_lease` gave a third rank the task only with `CrashMargin::kEnough`, which no holder has in a job of three copies, even if the crash of all three would lose nothing.

**Fix.** A rank without that margin takes the task if the store would repair itself after the crash of all its owners: no data is lost, the council keeps its majority, and enough ranks are left for the floor.
It waits as after silent owners, 8 s after two and four times as long after each further one, so that a slow bad task reaches few ranks. The case then passed in both of 2 runs.

**Cost.** A slow bad task may crash more ranks, and stop ranges until fillers join. A job that could not recover from a third crash still leaves the task to guests.
