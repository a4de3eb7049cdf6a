# A council kept preparing, and decided nothing

Rank: 2. Status: fixed. Tests: `sim.SlowNodes.TheEndsOfASlowPathStopTestingEachOtherOnceNoWorkWaits`, `sim.SlowNodes.ComplaintsThatChangeNothingCostNoBallot`.

**Found by** a search of seeds; one in 30,000 showed it.

**How it showed.** "Data still moves after 120 s". Long after all faults were healed, ranks sent petitions, and seats exchanged `Prepare` and `Promise` but no `Accept`.

**Cause.** It is [bug 1332](1332-slow-path-is-tested-for-ever.md), and the council was right to decide nothing. Ranks 0 and 1 kept testing each other's speed, and the data were their probes.
Each verdict was a complaint that changed nothing, and each complaint got a ballot with an empty draft.

**Why no commit showed it.** The search ran on a branch that was rebased over the fix of bug 1332 before the bug was recorded. That state is 0c8257ab with the change of 0d160dce.
There `holdfast sim --seed 508296` fails with the same report, after 593 trials of speed. From second 100 to 110 its trace has 384 lines of `Prepare`, none of `Accept`, and 8,875 of probes.

**Fix.** With only the part of 14ed8891 in `slow_nodes`, that seed passes. Since 26cf22f5 such complaints get no ballot either.
