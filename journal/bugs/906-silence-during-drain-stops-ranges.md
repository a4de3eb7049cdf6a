# A failure during a drain can stop ranges that the drained nodes could have kept serving

Rank: 2. Status: fixed. Tests: `cases.leaving.silence_during_drain_stops_ranges`, `cases.recovery.recover_cannot_mend_forced_drain`,
`sim.Drain.RecoverMendsTheLossOfAChassisWhileAnotherIsDrained`, `sim.Drain.ThoseThatRaceUnforcedLeaveFiveNodesInThreeDomains`.

**Found by** a model testing the operator's tools, with [bug 905](905-drain-succeeds-into-outage.md).

**How it shows.** Of three chassis, one is drained as another falls silent. Some ranges are unavailable though four nodes in two domains answer. Nothing is lost.
Naming the silent chassis to `recover` does not help, as the floor still counts the leavers. The ranges served again once its ranks were restarted, and also once the drained nodes were switched off and named too.

**Cause.** The council judges a drain once. No list may name a leaver anew, so from then on the job is as small as it will be after the drain, where the same failure has the same effect.

Serving before copying did not cure it: 5 of 18 simulated ranges still did not serve after `recover`.

**Fix.** There are two rules.

- `recover` lowers the floor to what the ranks that stay span, without those whose departure is confirmed. The floor rises again by the same count, or the leavers would raise it and could never go.
  A leaver may outlive the others and trust the old floor, so the change is first put on record as a `Lowering`.
- Unless it is forced, a drain may not shrink a job to under five nodes or three domains. The council applies that, so it holds for drains that race.

**Rejected.** Taking a granted drain back. The floor and `recover` rely on a departure never being undone, and the same failure would stop the same ranges just after the drain.
