# A requeue missed the snapshots of a program that named its own series, or did not know its batch job

Rank: 1. Status: fixed. Tests: `cases.series.requeue_misses_programs_series`.

**Found by** a model that tried to break the first snapshot fixes.

**How it showed.** A wrapper script set `HOLDFAST_SNAPSHOT_DIR`, or hid `SLURM_JOB_ID`. The job was saved, and the next run started empty.

**Cause.** The fix for bug 66 made `holdfast snapshot` save where the ranks say, but `launch` still looked only where it had told them to, and for its own job's ID.

**Fix.** Rank 0 notes its launch and series for `launch`, and a requeue looks there too. The supervisor no longer disowns a store that does not know its batch job.

**Cost.** None is known.
