# A get that its primary was gathering was dropped by a new generation

Rank: 3. Status: fixed. Tests: `sim.Coding.AGetThatItsPrimaryIsGatheringOutlastsANewGeneration`.

A seed's audit got `Unavailable` in a healthy job.

**Cause.** An origin does not send a get again if the same rank stays the primary, as that keeps the gets which wait for a round. It did not keep those that waited for a gather.

**Fix.** The primary refuses them when its generation ends. The next attempt goes on with the same gather.
