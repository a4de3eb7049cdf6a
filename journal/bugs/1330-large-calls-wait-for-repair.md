# Large calls waited for seconds, or starved, during repair

Rank: 2. Status: fixed. Tests: `sim.LargeCalls.TakeUnderASecondBesideAFillAndHardlyDelayIt`, `sim.LargeCalls.DoNotYieldToACopyThatIsNotUrgent`.

**Found by** measuring fills, where calls waited 2.5 to 6.8 s, and by a run of 1,024 ranks on busy machines, where about ten puts starved for 42 s beside ordinary repair.

**Cause.** Every call beyond a small share of a copy's rate made its origin rest, and one block was worth seconds of that share. Busy processors made a link seem full, and the copy slow. Each repeat of a put then rested again.

**Fix.** [calls-beside-a-fill.md](../calls-beside-a-fill.md).
