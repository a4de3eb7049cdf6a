# While the job's directory hangs, `serve` ignores SIGTERM, and the job is not saved

Rank: 2. Status: fixed. Tests: `cases.snapshots.hung_job_directory_hides_sigterm_from_serve`.

**Found by** a model testing the operator's tools.

**How it showed.** `HOLDFAST_DIR` hung, and `HOLDFAST_SNAPSHOT_DIR` was on a file system that worked. All six servers got SIGTERM. 30 s later, when Slurm would kill them, there was no last snapshot. It showed in 3 of 3 runs and at 1a94ae0c too, but not in the control. The promise: SIGTERM to all ranks closes the job.

**Cause** (read, not proved by a fix). `serve_until_stopped` in `cli/serve.cpp` looks for the stop's note on the thread that also takes signals and reads the view. So it cannot hear a `--stop` from another host either. The job's end then meets [bug 3345](3345-hung-job-directory-stops-saves.md).

**Fix.** `StopNoteWatch` looks for the note on a thread of its own. The save then needs the fix of bug 3345.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** A server sees the note up to 0.1 s later.
