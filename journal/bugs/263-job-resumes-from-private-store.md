# After a requeue, the job resumed from the snapshot of a rank's private store

Rank: 1. Status: fixed. Tests: `cases.series.requeue_resumes_from_scratch_store`.

**Found by** a model testing the operator's tools.

**How it showed.** A rank opened and closed a store of size 1 in a folder of its own. The requeued job had that store's keys, and none of its own.

**Cause.** The private store inherited `HOLDFAST_SNAPSHOT_DIR`, for which there is no option, and saved its last snapshot as the job's newest.

**Fix.** `launch` and `run` tell their ranks which series is the job's. A store with another directory and size neither saves there nor starts from there, and logs that.

**Cost.** A program whose only store is such a one must name a series itself. Under other launchers the library cannot tell an inherited variable from one that the program set for the store, so it obeys it.
