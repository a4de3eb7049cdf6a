# A link that loses some of its packets is not routed around, and calls keep failing

Rank: 2. Status: open. Tests: `cases.links.lossy_link_gets_no_detour`, `sim.WayRace.ASlowLinkIsLeftUntilItIsMended`.

**Found by** a model testing the detours round bad links.

**How it showed.** With 12% loss between a reader and a primary, 20 of 78, 20 of 42 and 22 of 63 gets of 120 KB failed between 15 and 45 s. `status` said SAFE. With all packets lost, 0 of 177 failed. At 1a94ae0c, 22 and 31 of 45 failed. Under a mixed load, puts of blocks failed too at 10 and 15% loss, and no call failed after the first seconds at 40%.

**Cause.** Read, not traced. `LinkChecks::on` clears a link, and its count of losses, on the answer to one probe of 12 KiB. That often passes where a value does not. Calls that time out start no check unless a connection breaks.

**Fix.** A call that runs out of time has its link raced against a hop, over 64 probes. A link that loses is used again only once it passes such a race. See [detours.md](../detours.md).

**Test.** The case passed 6 of 6 runs, all at once on four cores. The simulator's test has a slow link in place of a lossy one, and fails without the fix.

**Cost.** A call must fail before a race begins. With one call at a time that can be long after the loss began (simulated, at 12 and 25%).
Only the way to a call's primary, or to the source of its block, is raced. A keeper behind such a link is passed over, as before.

**Open,** as no race runs where a round trip by a hop takes over 12.5 ms: on long paths, or on crowded processors. That is by the code; no run of this case has shown it.
