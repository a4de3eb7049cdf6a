# A bad task got a third owner if its second was silent before it was found dead

Rank: 3. Status: fixed. Tests: `cases.coordination.slow_crash_gets_a_third_owner`, `recipes.CrashingTask.ASecondOwnerThatIsSilentGetsTimeToTurnOutDead`.

**Found by** a model testing the ensemble calls under faults, before any release had failed tasks.

**How it showed.** A task that kills all eight ranks of its node took three of eight nodes in two of seven runs. In one, that took 0.7 s, and 25 of 64 ranges stopped for 0.2 s. No data was lost.

**Cause.** A silent owner had 2 s to turn out dead only if two owners were silent. After one crash and one silence, the next rank took the task at once.

**Fix.** The wait applies after a crash too. An owner that stays silent for longer, as while it writes a large core file, is still succeeded by a rank that the store can spare.
