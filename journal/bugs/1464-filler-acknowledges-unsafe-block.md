# A primary that was still being filled acknowledged a coded put that had no fragment to spare

Rank: 1. Status: fixed. Tests: `replication.HeldAnswer.WaitsForAnUnsafeHeadAtAPrimaryThatIsNotYetAHolder`.

One coded seed in 20,000 found it. Four of the block's eleven keepers were suspended when its repeated put was answered.

**Cause.** The primary had been sent the head and the write's result, but judged only the heads that it knew to be the latest.

**Fix.** It judges any head that it has. That seed passes with this change alone.
