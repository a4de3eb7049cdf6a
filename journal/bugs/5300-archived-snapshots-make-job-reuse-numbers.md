# A job whose snapshots are moved out numbers from 1 again, so a resume takes an older one

Rank: 1. Status: fixed. Tests: `cases.snapshots.archived_snapshots_make_job_reuse_numbers`, `cases.snapshots.next_job_reuses_numbers_of_archived_snapshots`, `cases.snapshots.store_without_claim_reuses_numbers`, `snapshot.Series.ANumberIsNotUsedAgainOnceItsSnapshotHasBeenMovedAway`, `snapshot.Series.NumbersGoOnAboveASnapshotThatWasRestoredFromElsewhere`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** The operator archived a running job's snapshots, as the manual advises, and put them back after its end. The job had ended at hour 30, and the next resumed at hour 3 with no word. The same happened if they were moved between two jobs, and to a store with no claim.

**Cause.** `next_number` went by what was in the directory now and at the launch.

**Fix.** The claim keeps the highest number, and each store takes it over, or that of the snapshot which it restores. With no claim, the primaries remember it. See [the decision](../snapshot-numbers.md).

**Cost.** A rename for each save. A series that continues another no longer begins at 1.

**Check your data.** Numbers that release 0.7.0 reused stay as they are. If you have put archived snapshots back, compare the dates of their manifests.
