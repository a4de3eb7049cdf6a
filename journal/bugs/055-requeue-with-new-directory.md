# A requeued job with a new `HOLDFAST_DIR` started empty, and deleted its own snapshots

Rank: 1. Status: fixed. Tests: `cases.series.requeue_with_new_dir_starts_empty`.

**Found by** a model testing snapshots.

**How it showed.** With `HOLDFAST_DIR` from `mktemp`, the second run found no state, and exited with 0.

**Cause.** The mark that told the job's snapshots from an earlier job's was kept in `HOLDFAST_DIR`.

**Fix.** Each snapshot's `origin` names its batch job, and a requeue takes the newest with its own ID. The places where the job has saved are listed in the directory of submission, so the series may be new
in each run too. A requeued job that finds nothing says so. Its snapshot also overrides a `restore` option, which used to win over the variable. The old mark is still read, for a job that is requeued across an upgrade.

**Cost.** `launch` makes `holdfast-JOBID` in the directory of submission even if `HOLDFAST_DIR` is set.

**What a later tester found in the fix.** Bugs 158 and 159.
