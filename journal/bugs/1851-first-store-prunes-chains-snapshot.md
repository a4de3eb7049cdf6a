# In a chain, a store that is opened before the job's can make the job's `open` fail after a requeue

Rank: 3. Status: open. Test: `cases.series.first_store_prunes_chains_snapshot`.

**Found** with [bug 1850](1850-first-store-prunes-jobs-snapshot.md). The last release has it too.

**How it shows.** `HOLDFAST_RESTORE` names the series, so each store carries on from the one before, as the script asks. After a requeue, a store that is opened first in another directory may prune the snapshot that `launch` has chosen.
The job's `open` then fails, and names that snapshot. The keys are in the first store's snapshots, from which a new job carries on.

**What helps.** Give each store its own snapshot directory, as the manual says. Falling back to the newest snapshot would be a guess at why the chosen one has gone.
