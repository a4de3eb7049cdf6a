# A full job never took a paused rank back

Rank: 2. Status: fixed. Tests: `cases.memory.full_job_never_takes_a_paused_rank_back`, `replication.Copying.ACopyThatAddsNothingIsNotRefusedHoweverFullTheRankIs`, `replication.Copying.ARestartedRankTakesBackItsPartOfAStoreThatHasOvershotItsLimit`.

A model testing the core filled a job until `Full`, and paused a rank for 1 s. Half of the ranges stayed short of a copy for good.

**Cause.** Primaries use the same room at once, so a full rank is a little over the limit for writes. A learner gave up any ordinary copy above that limit, even one that brought no byte.

**Fix.** A copy that would grow the table that the rank has by under a sixteenth is never refused. That alone would leave a restarted rank, or one that missed some writes, shut out in the same way.
So a rank may also use nine tenths of its budget for the ranges that belong on it when all ranks are up. Copies for a dead rank still stop at four fifths, so that they do not make a job full. Both unit tests fail on the old code.

A rank with a smaller budget than the rest, which was away while the store grew, can now come back over the limit. Writes to its ranges then end `Full`, as they would have had it stayed.
