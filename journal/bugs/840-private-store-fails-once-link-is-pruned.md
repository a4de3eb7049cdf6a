# A private store could not open once the job had pruned the snapshot that `HOLDFAST_RESTORE` named by a link

Rank: 3. Status: fixed. Tests: `cases.series.private_store_fails_once_link_is_pruned`.

**Found by** a model that tried to break the fix of [bug 771](771-nested-series-is-not-restored.md), which caused it.

**How it showed.** `HOLDFAST_RESTORE` was `saved/latest`, a link to `snapshot-000001`. Two saves later a scratch store's `open` failed with "names no usable snapshot".

**Cause.** The link no longer led to a manifest, and `weakly_canonical` does not follow one that dangles. So the setting did not seem to name one of the job's snapshots, and the private store kept it.

**Fix.** Links are followed to their last target, whether or not that exists. It has a snapshot's name, in the job's series.
