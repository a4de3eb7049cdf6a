# `run` exited with 0, though a rank was killed just after its `close`

Rank: 1. Status: fixed. Tests: `cases.thin.run_misses_kill_before_end_is_on_record`, `cases.thin.job_waits_for_thin_rank_that_never_opens`.

**Found by** the second case, which failed 3 runs of 11 on a machine of 8 cores.

**How it showed.** A rank closed, and was killed before it could write its results. No other rank does that work, and yet `run` exited with 0.

**Cause.** `run` knew that a rank had closed only from the job's record. Only the council's ranks wait for that write. A thin rank's `close`, or that of any other storer, returns before it.

**Fix.** A `close` that has seen the job end tells the launcher's inbox before it returns (`CloseReport`). `run` takes that or the record as proof, and restarts no such rank.

**Test.** The first case delays the record by 0.4 s, and so fails every time at f119590d.

**Rejected.** Making every `close` wait for the record would have all ranks of a job poll the shared file system, which some hosts do not share.

**Cost.** One local connection for each rank, at its `close`.
