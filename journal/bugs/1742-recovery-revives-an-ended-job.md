# A recovery revived a job that had already ended on some ranks

Rank: 2. Status: fixed, but for a race of one message's time. Test: `sim.StuckJob.NoRecoveryRevivesAJobThatHasEndedOnOneRank`.

**Found by** seed 2×10^15+1036421.

**How it shows.** Four of six nodes are killed, all survivors have finished, and the user runs `recover`. It succeeds, and restarted ranks join. Four of ten ranges then say `Lost`, and the job does not end.

**Cause.** The survivors' roll call had ended the job on two ranks 50 ms earlier. Those still voted for the recovery, and then exited with their copies. The others ignored their farewells, which were of an older view.

**Fix.** A rank that knows of the end answers a ballot with a farewell. `recover` then says that the job has closed.

**What is left.** By reading, the roll can still end on a rank after it has accepted the recovery, and before it hears the decision. No seed has shown that.
