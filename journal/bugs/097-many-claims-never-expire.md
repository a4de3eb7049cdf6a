# Leases never ended when one process watched over 65,536 claims

Rank: 3. Status: fixed. Tests: `cases.coordination.many_claims_never_expire`, `recipes.TaskLedger.LeasesEndThoughThereAreMoreClaimsThanAWatcherRemembers`.

**Found by** a model following up leads.

**How it showed.** Of 70,000 claims of a dead guest, only a few pages were taken over in 330 s.

**Cause.** A full table of sightings was cleared, so each was gone before its page came round again.

**Fix.** A full table takes one new sighting in 16, in place of a random old one. The unit test fails on the old code.

**Cost, limits and options.** Taking none would let sightings of tasks that others have finished fill it for good.
