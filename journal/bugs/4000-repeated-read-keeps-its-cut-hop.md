# Every repeat of a read takes the same hop, though that is cut off from the primary too

Rank: 3. Status: fixed. Tests: `sim.CutKeepers.SoDoesAReaderWhoseCallsComeByHops`.

**Found by** that test, when another change shifted the simulator's random numbers. It failed with 5 of 12 seeds.

**Cause,** traced. A call has time for one detour, and prefers a hop that is linked and has been heard. After the first try that was the hop that had just failed.

**Fix.** Every other repeat goes by a follower of the range, as those reach their primary. All 12 seeds pass.

**Tried.** Another choice among the router's hops changed nothing, as it offers only linked ones.
