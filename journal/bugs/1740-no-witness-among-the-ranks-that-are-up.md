# A small job stayed down after two crashes, as its other survivors were suspended

Rank: 2. Status: fixed. Test: `sim.StuckJob.TheLastRankThatIsUpTakesSuspendedRanksAsWitnesses`.

**Found by** seed 10^15+60005504, one of 12,000.

**How it shows.** Two of five ranks have been suspended twice, and are healthy again. Two others then lose power. No range serves 30 s later, though three of the five seats run.

**Cause.** The one rank that is up accuses nobody without a witness, and asked only ranks that were up in its view: the two dead ones. The suspended ranks waited for those same two to test their speed.

**Fix.** Once four rounds have found no witness, every other round also asks one suspended rank. The dead are then suspended, and the others return at once, as the job cannot do without them.

**Rejected.** Excusing an examiner that does not answer would still leave the job down for the ranks' probation, which lasts up to 80 s.
