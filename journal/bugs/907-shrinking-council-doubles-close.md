# With two of five seats silent, `close` could wait 60 s for them, not 30

Rank: 3. Status: fixed. Tests: `membership.Close.WaitsOnlyOnceForTwoSilentSeatsOfFive`.

**Found by** a model testing the operator's tools.

**Cause.** The last call counted the seats that were silent in a round against the council as it was at the round's end. That had shrunk to three at 30 s, so the majority seemed lost, and the wait began again.

**Fix.** They are counted against the council of the round's start.

**Test.** It fails before the fix. So did the tester's script, which passes now, but takes 35 s and is not kept.

**Cost.** None.
