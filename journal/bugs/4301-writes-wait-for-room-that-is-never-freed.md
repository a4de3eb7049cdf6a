# In a nearly full store, writes wait for good instead of ending `Full`

Rank: 2. Status: open. Tests: `sim.Search.WritesDoNotWaitForRoomThatIsNeverFreed`.

**Found by** a model testing benches, in 5 of 252,000 seeds, all with budgets under 1 MiB. Nothing was lost.

**Cause,** in the seeds that were traced. A keeper reports memory as about to be freed, so the primary waits for it. That memory holds fragments which no primary can release, as their range has lost its holders.
The test's seed is from a later build. There too a holder reports such memory for 30 s, but it was not traced further.

No roster was involved by then, so the fault is probably older than benches. A deputy's replaced blocks are held too, which may make it likelier. Neither has been shown.
