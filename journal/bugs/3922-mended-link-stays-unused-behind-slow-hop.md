# A mended link stays unused if its hop is no longer quick, and a range then stays out of place

Rank: 3. Status: open. Tests: `sim.WayRace.AMendedLinkIsUsedAgainThoughTheHopIsNoLongerQuick`.

**Found by** a search of seeds, in the simulator only. Seed 4011683 fails alike at 3d83c52e.

**How it shows.** A hop won a race while the link between two ranks was cut. Long after the healing they still use it. Repair passes over a learner behind a detour,
so one range keeps a holder that placement does not want. In the seed it has all its copies.

**Cause.** Such a link is used again only once it passes a race. A race ends undecided unless the hop answers within 12.5 ms, and this one needs about 17.

**Not tried.** The link could be taken back whenever the hop is too slow to race. But congestion makes every hop slow for a while, and the calls would then return to a lossy link, which no race could leave ([bug 2721](2721-lossy-link-gets-no-detour.md)).
The link could also run its laps alone, but that needs a measure of "quick enough" for long paths. A hop that has died is [bug 3923](3923-dead-hop-stops-council.md).
