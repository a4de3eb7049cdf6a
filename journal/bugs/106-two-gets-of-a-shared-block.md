# Two gets at once of a block that many ranks had read both failed, again and again

Rank: 2. Status: fixed. Tests: `cases.calls.two_gets_of_a_shared_block`, `sim.Transfer.TwoGetsOnOneRankGetPastAReaderThatHasFinished`.

A model testing the core found it on an idle job. The primary referred the reader to a neighbour that had finished, and gave up on that source only if it saw one call number twice in a row. Two calls that failed together always alternated.

`ReaderTree` now remembers all the calls that it has referred for a rank, and any repeat starts a new tree. Offering directly to whoever reports a failure was rejected: when a reader in mid-chain dies, all behind it would turn to the primary at once.
The simulated test fails on the old code. The cost is eight bytes for each referred call while a tree lasts.
