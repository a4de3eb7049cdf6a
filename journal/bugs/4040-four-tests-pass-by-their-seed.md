# Four simulated tests of blocks fail with a quarter to half of all seeds

Rank: 3. Status: partly fixed. Tests: `sim.CutKeepers`, `sim.SlowPair`, `sim.SlowGets`.

**Found by** a change of [repair](../repair.md), after which a rank draws fewer random numbers. All figures are simulated.

| Test | Of the seeds 1 to 24, fail before | After |
|---|---|---|
| `CutKeepers.SoDoesAReaderWhoseCallsComeByHops` | 6 | 9 |
| `SlowPair.LeavesAPlaceForAHealthyWriter` | 10 | 15 |
| `SlowGets.ALargeGetWorksFiveSecondsAfterADelayHasEnded` | 13 | 11 |
| `SlowGets.ALargeGetWorksTwoSecondsAfterADelayHasEnded`, which demands that bug 3061 shows | 7 | 15 |

`HOLDFAST_SCRIPT_SEED` sets the seed. The usual one is now among those that fail. No seed or limit was changed.

**Cause.** In the first, each try of the get takes the same hop, which is cut from the primary too. Choosing the hop by the call's number, for calls that seem repeated, changed no seed's result and was not kept.
The second has [an older lead](../paced-returns.md#what-is-left). The last two are probably bug 3061. Those three were not traced.

**Fix.** The first is [bug 4000](4000-repeated-read-keeps-its-cut-hop.md). The second now fails with 2 of 30 seeds, as [uploads](../uploads.md) describes, and is among the [leads](../leads.md). What is left of the last two is [bug 3061](3061-large-gets-wait-after-overload.md).
