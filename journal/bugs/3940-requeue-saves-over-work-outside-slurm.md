# A requeued job saved over the work of a store that had no batch job's ID

Rank: 1. Status: fixed. Tests: `cases.series.requeued_job_saves_over_work_done_by_hand`, `cases.series.wrapped_requeue_saves_over_its_successor`.

**Found by** a model reading the fix of [bug 3821](3821-restarted-job-saves-over-successor.md).

**How it showed.** While a requeued job waited, a store that was started by hand carried its series on. The job then resumed from its own older snapshot and saved the next, with no error.
So did a job whose wrapper hid Slurm's and `launch`'s variables, even over another batch job's work.

**Cause.** A later snapshot with no job's ID was taken for the job's own, as a wrapped step's looks so. And ranks with no ID did not look at all.

**Fix.** A requeue passes over a later snapshot only on evidence that it is the job's own: the job's ID, or the turn of one of the job's launches, which is made from the job's token. Otherwise `open` fails, and names the snapshot.
Wrapped ranks take the ID and the turn from the mark that `launch` leaves in their directory.

**Cost.** A step that has neither `launch` nor `SLURM_JOB_ID` looks like a stranger. If it saves in an earlier stage's series, that stage is refused after a requeue.
The same `HOLDFAST_DIR` is no evidence, as a store that is started by hand may have that too. `batch.Requeue.AWrapperThatHidesTheJobIsDoubtedOnlyIfAMarkWasLeftBehind` demanded the passing over, and now demands the refusal.
