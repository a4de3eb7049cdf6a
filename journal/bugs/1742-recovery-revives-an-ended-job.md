# A recovery revived a job that had already ended on some ranks

Rank: 2. Status: fixed. Tests: `sim.StuckJob.NoRecoveryRevivesAJobThatHasEndedOnOneRank`, `sim.StuckJob.NoRollEndsAJobUnderARecoveryThatItsRankHasAccepted`.

**Found by** seed 2×10^15+1036421.

**How it shows.** Four of six nodes are killed, all survivors have finished, and the user runs `recover`. It succeeds, and restarted ranks join. Four of ten ranges then say `Lost`, and the job does not end.

**Cause.** The survivors' roll call had ended the job on two ranks 50 ms earlier. Those still voted for the recovery, and then exited with their copies. The others ignored their farewells, which were of an older view.

**Fix.** A rank that knows of the end answers a ballot with a farewell. `recover` then says that the job has closed.

**The race that was left.** The roll could still end on a rank after it had accepted the recovery, and before it heard the decision. A rank that begins or accepts a recovery now forgets the roll, and takes none for as long as a recovery may last (`RollCall::hold`). A later roll must pass the recovery's own rank, which by then has the new view or has given up.
The second test sweeps the moment of `close` across a recovery. It fails on the sources of 1a94ae0c.

**Cost.** A job without a council ends about 2 s later after a recovery that failed. A `Roll` that the network holds for longer than that is not told from a new one.
