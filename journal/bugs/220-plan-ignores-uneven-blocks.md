# `plan`'s memory setting was too small for blocks, so planned puts ended `Full` with no fault

Rank: 3. Status: fixed. Tests: `cases.topology.plan_setting_is_too_small_for_blocks`.

**Found by** a model testing the operator's tools.

**How it showed.** 64 ranks with `plan`'s 45 MiB refused 22 of 1,984 planned blocks of 256 KiB. The same bytes in values of 16 KiB fitted.

**Cause.** A flat tenth stood for both the tables and the luck of hashing. A rank that expects 124 blocks gets 11 more or fewer by chance, and the fullest of 64 over twice that.
The brief's job has about 150 blocks of 8 MB on each of 16,000 ranks, so it would have met this.

**Fix.** `kademlia/budget` bounds the excess by Bernstein's inequality, for a chance of 1 in 1,000 that any rank overflows. That needs the size of a value, which
`plan` did not know. It assumes the largest that the store takes, and `--largest-value` lowers it. A default of 8 MB would have fitted the brief, but been wrong in silence for others.

**Test.** The case failed before the fix. Looking for the same mistake elsewhere found [the next](221-plan-leaves-no-room-after-loss.md).

**Cost.** A higher setting; the next entry has the figures.
