# A large range on a slow link never arrived, however often it was repeated

Rank: 3. Status: fixed, and never released. Tests: `sim.Excerpts.RepeatsOfOneThatFillsThePrimarysRoomShareItsCopy`, `sim.CodedExcerpts.OneThatOutlastsItsCallEndsIfItIsRepeated`.

**Found by** a model testing ranges in the simulator: 20 MB of a 30 MB value, at 9 MB/s, with no `retry_for`.

**Cause.** The primary still kept the last try's copy, so it had no room for another, and offered the whole value. By the next try that copy had gone, and it offered the excerpt again.
The reader keeps the pieces of an answer for 2 s, so each try began from nothing.

**Fix.** Reads of the same excerpt of the same version share one copy.
