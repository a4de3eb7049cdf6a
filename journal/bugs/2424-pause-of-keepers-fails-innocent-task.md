# A pause of some keepers fails a healthy task, whose one owner has been killed

Rank: 3. Status: fixed. Tests: `cases.coordination.pause_of_keepers_fails_innocent_task`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Seven of 16 nodes are paused, so blocks are out of reach while every range serves. One owner is killed. After 60 s its task is set aside, and the loop ends `TaskFailed`. It showed in 2 of 2 runs, and not in the one control. At 1a94ae0c the task was finished.

**Cause.** `SecondTries::look` takes 60 s without a new view or rewrite for a stuck repair, even if it waits only for silent ranks that may return. `weigh_risk` then answered `kSetAside`, as `may_lose_data` held.

**Fix.** While any rank is silent, a task whose second try could lose data waits. The case then passed in both of 2 runs.

**Cost.** If repair is stuck and the silent never return, it waits until they are restarted or declared dead, or a guest takes it.
