# With MPI and no directory, a second store saved in the job's series, and the next run started from it

Rank: 1. Status: fixed. Tests: `cases.series.mpi_scratch_store_saves_in_jobs_series`.

**Found by** a model testing clients.

**How it showed.** A program opened the job's store from `MPI_COMM_WORLD`, and a scratch store from a part of it. Every `close` succeeded, and the next run had only the scratch store's key.

**Cause.** `open` told a process's stores apart by their directories, and two empty ones counted as the same.

**Fix.** A store with no directory is never the same as another. So the second `open` fails at once, like any other that would share a series.
The rule of [bug 740](740-nested-run-saves-in-jobs-series.md) refuses it too, but after 3 s, and not as an invalid argument.

**Cost.** Such a program must change or unset `HOLDFAST_SNAPSHOT_DIR` before its second `open`.
