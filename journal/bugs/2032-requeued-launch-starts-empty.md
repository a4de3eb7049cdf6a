# After a requeue, `launch` says that it is resuming, yet its only store opens empty, and the job exits with 0

Rank: 1. Status: fixed. Tests: `cases.series.requeued_launch_starts_empty`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/slurm.md (each stage resumes from its own snapshot; in doubt, `launch` fails), docs/slurm.md. journal/series.md says that such scripts resumed at b9d89b05, and lists this as a cost of the fix of bug 1850. The opposite order is refused with a message.
It passes if the store has its data, or if the job fails instead. In the control both programs meet in HOLDFAST_DIR. It needs root and Slurm.

**Cause** (read; the effect is shown): `resume_after_requeue` in tools/batch/job_directory.cpp tells the ranks that the snapshot was saved from `launch`'s directory. `is_resume_for_another` in src/config/options.cpp then takes any store elsewhere for a side store, and `choose_series` drops its HOLDFAST_RESTORE. Nothing notices that no store of the launch has loaded the snapshot.

**Fix.** A store that leaves a requeue's snapshot to another notes that, and `launch` exits with 1 if no other store then opened. The case and its control exit with 0. Demanding a note from the store that loads it would fail every container that passes on only `HOLDFAST_RESTORE`.

**Cost.** The failure comes at the launch's end, as the store that resumes may be opened at any time.
