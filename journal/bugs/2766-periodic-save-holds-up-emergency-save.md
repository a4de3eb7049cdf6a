# The save after a batch node is set down still waits for a slow disk, behind a periodic save

Rank: 1. Status: fixed. Tests: `cases.launching.periodic_save_holds_up_emergency_save`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** Syncs took 40 s, and `KillWait` was 15 s. With a periodic save under way, the hasty one stayed partial. The job resumed without an acknowledged write, and exited with 0, in 3 of 3 runs and 0 of 3 controls, and at 1a94ae0c too. The promise: the job is saved if the file caches take it in within `KillWait`.

**Cause.** `SnapshotWriter` had one thread, which was inside the sync of the earlier save. On a slow disk a periodic save is often under way.

**Fix.** A hasty save has a thread of its own on each rank, which starts when it is asked for. At the limit on threads it waits its turn, as before. The case fails before and passes after.

Calling the earlier save off would not do, as nothing interrupts a sync.

**Cost.** One more thread in a job that Slurm is ending.
