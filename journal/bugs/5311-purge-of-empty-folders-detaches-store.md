# A purge of empty folders detaches a running store

Rank: 3. Status: fixed. Tests: `cases.snapshots.purge_of_empty_folders_detaches_store`.

**Found by** a model that compared release 0.7.0 with the sources of file systems.

**How it showed.** After `find -type d -empty -delete`, the job saved apart, and its next run was refused.

**Cause.** The claim rested on the empty folder `held`.

**Fix.** That folder now holds the [mark of the highest number](5300-archived-snapshots-make-job-reuse-numbers.md), which each save touches. Its notes of other claims are files too.

A purge that also removes old files still detaches a store that has not saved for that long. That is logged, and loses nothing.
