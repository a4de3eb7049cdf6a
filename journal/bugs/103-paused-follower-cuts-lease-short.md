# With leased reads, a follower's pause let the old primary serve stale values

Rank: 1. Status: fixed. Leased reads have since been removed, with their tests.

A model following leads in the data path paused a follower for 0.2 s between its reading the clock and reading a socket. The old primary then answered about 60 gets with the old value.

**Cause.** The follower counted its promise from the turn's first clock, which could be earlier than the round that it confirmed.

**Fix.** It notes that it has granted a lease, and counts from the next flush, whose clock is read after the last message. `peer.h` now states that rule for drivers. A primary takes the end of the promise from each flush,
as the view that makes it primary may come in the same turn as the round. The test has both orders, and both fail on the old code. There is no cost.

Safety rests on a clock in two other places, and both err the safe way. A primary counts its lease from a time before it sent the round, and tests it in a flush, after the read has arrived. A block that is reported as dropped is cancelled in the same step.
