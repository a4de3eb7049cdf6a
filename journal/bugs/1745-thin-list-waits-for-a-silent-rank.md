# A list below the floor waited 30 s for a silent rank

Rank: 3. Status: fixed. Test: `sim.Search.AListBelowTheFloorKeepsNoPlaceForASilentRank`. It replays the seed, so a change of timing may blunt it.

**Found by** seed 2×10^15+1217529. Three of six nodes were down, and a range's older keys were still unavailable 30 s after the other faults had healed.

**Cause.** The range had been given a thin list, as no rank had room at the time. That list was one filler, and the older rows were on a reserve that was up.
A range with a thin list counts as serving, so a silent rank kept its place there for the repair delay. The list that was wanted then missed the floor, and no copy began, though a third node was up.

**Fix.** A thin list keeps no place for a silent rank.
