# The process of a drained rank bars the next job from the removed directory of a finished one

Rank: 3. Status: fixed. Tests: `cases.startup.drained_process_bars_next_job`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** A rank was drained, and its process lived on without calling `close`. The job closed, and its directory was removed. The next `open` failed with `a job still runs`, in 4 of 4 runs and 0 of 4 controls, and not at 1a94ae0c (one run). A replaced process whose calls ended `Closed` did the same (one run). The promise: `open` starts anew over a finished job.

**Cause** (read, not proved by a fix). `RecordKeeper` keeps the job's local name after its rank is out of the job, and `refuse_unrecorded_job` (bug 42) takes that name for proof that the job runs.

**Fix.** A rank gives the name up once its view says that it is drained or gone.

**Test.** The case passes now, also with `--control`.

**Cost.** None is known.
