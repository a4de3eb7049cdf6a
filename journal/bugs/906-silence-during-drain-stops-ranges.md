# A failure during a drain can stop ranges that the drained nodes could have kept serving

Rank: 2. Status: open. Tests: `cases.operator.silence_during_drain_stops_ranges`.

**Found by** a model testing the operator's tools, with [bug 905](905-drain-succeeds-into-outage.md).

**How it shows.** Of three chassis, one is drained as another falls silent. Some ranges are unavailable though four nodes in two domains answer. Nothing is lost.
Naming the silent chassis to `recover` does not help, as the floor still counts the leavers. The ranges served again once its ranks were restarted, and also once the drained nodes were switched off and named too.

**Cause.** The council judges a drain once. No list may name a leaver anew, so from then on the job is as small as it will be after the drain, where the same failure has the same effect.

**Not tried.** A fix has to take a granted drain back. A leaver goes as soon as any view lists it for nothing, and the floor and `recover` both rely on a departure never being undone.

**Partly fixed.** `recover` now lowers the floor without the leavers, and puts that on record as a `Lowering`.
