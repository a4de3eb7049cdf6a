# A small, full job refuses writes for good, as a leaver and the floor wait for each other

Rank: 2. Status: open. Tests: `sim.Search.ALeaverAndTheFloorDoNotWaitForEachOther`.

**Found by** the seed search, in one of over 1,000 coded seeds. No data is lost. The test replays seed 1000000000000246, so any change of random numbers may hide the fault from it.

**How it showed.** Four of five nodes leave, and three ranks restart on one node. The ranks that stay are then on two nodes, so every range is below the floor. The last leaver never goes, and no write succeeds.

**Cause.** The leaver has fragments that blocks need, so it is not drained, and the floor stays. The floor lets rewrites pass. But no code fits two nodes, and the one rank that never left has no room for whole copies, so they end `Full`.
Erases would make room, and those the floor does refuse.

**To try.** Let erases pass such a floor, as they pass a list that is thin for lack of room. They would be acknowledged on two nodes, so that needs a change of the promises.

**Rank.** It was filed as 3, but no write ever succeeds again.
