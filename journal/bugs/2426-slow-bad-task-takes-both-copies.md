# In a job of two nodes, one bad task that outlasts its lease kills both holders of a range

Rank: 1. Status: fixed. Tests: `cases.coordination.slow_bad_task_takes_both_copies`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Two nodes have four ranks each. A key's two holders work on the ledger, and both crash in one slow task. The key could not be read in 4 of 4 runs. With a long lease the same two ranks crashed, and it was read in 4 of 4. With all eight ranks at work, ranges were left unavailable in 1 of 4 runs. `ensemble.h` excuses jobs of two copies, and the manual does not.

**Cause.** `Takeovers::weigh_lapsed_lease` ignores `may_lose_data` unless `survives_two_crashes`. It does so at once, without leaving the task to a rank that shares no range with the owner.

**Fix.** A lapsed lease is taken over only by a rank whose crash, with the owner's, loses no data. Only a job of one copy is excused, in which the owner's crash alone does.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

**Cost.** In a job of two nodes, a task whose owner hangs waits for a guest, or for a rank that shares no range with the owner. With one rank on each node there is no such rank.
