# `status --watch` sometimes fails for a job that has closed and saved

Rank: 3. Status: fixed. Tests: `cases.calls.status_watch_fails_for_job_that_closed_well`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** One of twelve watchers said that the job was gone within eight jobs, in 3 of 3 runs. It also shows at 1a94ae0c. Watchers that were paused during the close never did, in 3 runs of 25 s.

**Cause.** `read_unless_ended` reads the record once when a call ends `Closed`, which can be before the end is recorded.

**Fix.** The watcher waits up to 10 s for its own job's end to be recorded.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** It takes those 10 s to say that a killed job is gone.
