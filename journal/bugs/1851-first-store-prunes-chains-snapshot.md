# In a chain, a store that is opened before the job's can make the job's `open` fail after a requeue

Rank: 3. Status: fixed. Tests: `cases.series.first_store_prunes_chains_snapshot`.

**Found** with [bug 1850](1850-first-store-prunes-jobs-snapshot.md). The last release has it too.

**How it shows.** `HOLDFAST_RESTORE` names the series, so each store carries on from the one before, as the script asks. After a requeue, a store that is opened first in another directory may prune the snapshot that `launch` has chosen.
The job's `open` then fails, and names that snapshot. The keys are in the first store's snapshots, from which a new job carries on.

**Fix.** If that snapshot has gone, the job's store takes the newest that the same launch has saved. In a chain that is what the script asks for, and each snapshot records its launch, so it is no guess. The case fails before and passes after.

**Cost.** None is known.
