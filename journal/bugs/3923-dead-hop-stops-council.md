# One crash stops a small job for good, if two seats had chosen the dead rank as their hop

Rank: 2. Status: fixed. Tests: `sim.WayRace.TwoSeatsDecideThoughTheThirdWasTheirHopAndHasDied`, `sim.Search.TheDeathOfAHopThatWonARaceStopsNoCouncil`.

**Found by** a search of seeds, in the simulator only. Seed 4020134 fails alike at 3d83c52e. Seed 4023017 showed it too, with three nodes.

**How it showed.** In a job of four nodes, two of the three seats had lost their link for a while, and a hop by the third had won a [race](../detours.md). The link was mended, and 23 s later the third seat was killed.
The other two kept sending `Prepare`, and none arrived. No view was made, so the dead rank's ranges stayed down. Nothing was lost.

**Cause.** A detour that has won a race ends in three ways, and none could happen.

| Way | What stopped it |
|---|---|
| The link passes a race against the hop | A race does not begin until the hop has answered |
| A check of the hop fails | Each refused dial to the hop made the next check one of the link, which passed |
| A view says that the hop is down | Its ballot took the detour |

**Fix.** A hop whose connection is lost no longer counts as the winner of a race. So one full-sized probe brings the link back into use.

**Cost.** If that hop was in fact alive, a slow or lossy link is used until a call fails and it loses another race.

**Test.** The seed and the scripted test fail before and pass after.
