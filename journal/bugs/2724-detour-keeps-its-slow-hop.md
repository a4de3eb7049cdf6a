# A detour keeps a hop whose path has slowed, and puts fail though other hops are fast

Rank: 2. Status: open. Tests: `cases.links.detour_keeps_its_slow_hop`, `sim.WayRace.ASlowHopIsReplaced`.

**Found by** a model testing the detours round bad links.

**How it showed.** A writer's link to a primary was cut. Then the path between their hop and one end slowed to 10 Mbit/s. Batches of 46 puts of 120 KB still had failures 31 s later in 4 of 6 runs, with 36 to 45 failing where counted, and `status` said SAFE. With another rank's path slowed, all 3 controls passed. A mix of puts and gets kept failing for 40 s in 4 of 4 runs. Gets alone recovered within about 6 s in 9 of 9.

**Cause.** Read, not traced. `LinkChecks::try_hop` keeps any hop that returns 12 KiB in time. Nothing compares its speed with other hops', and failed calls do not count against it.

**Fix.** A call that runs out of time has its way raced against another hop's, and a far quicker one replaces it. See [detours.md](../detours.md).

**Test.** The case passed 4 of 4 runs with the first form of the fix, and 5 of 6 with the last, all six at once on four cores of a busy machine. In the simulator's test every get fails without the fix.

**Cost.** Calls must fail before a race begins. A race moves up to 4.5 MiB.

**Open,** for that one run, which was not traced. A rival must answer within 12.5 ms and be three times as quick, which ranks that wait for processors may not allow.
