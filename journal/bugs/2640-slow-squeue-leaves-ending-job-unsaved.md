# A job that ends with its batch node is not saved if `squeue` is slow

Rank: 1. Status: fixed. Tests: `cases.launching.slow_squeue_leaves_ending_job_unsaved`.

**Found by** the model that wrote a case for [bug 1152](1152-requeued-case-timed-out.md).

**How it showed.** With a `squeue` that takes 6 s, the batch node was set down. The job ran again without its acknowledged writes.

**Cause.** Tasks hold SIGTERM back from the ranks for 2 s, and longer only once Slurm has said that the job is ending. So the ranks died before the save began. With no answer in 10 s, nobody requeued the job either.

**Fix.** A task that has no answer after half a second says so on the noticeboard, and all hold the signal until it has one, for at most 20 s. It repeats a query that fails. The case fails before and passes after.

**Cost.** While Slurm does not answer, a program with no handler dies of a warning SIGTERM up to 20 s later.
