# Draining the last working rank closed the job, with its work undone

Rank: 1. Status: fixed. Tests: `cases.leaving.drained_last_rank_is_success`, `sim.Drain.TheJobWaitsForTheRestartOfItsLastWorker`.

**Found by** a model testing the operator's tools.

**How it showed.** Five ranks waited in `close`, and the sixth's node was drained. The job ended with code 0, and its spare was never used.

**Cause.** A drain was a leave, and a rank that leaves has finished.

**Fix.** A drained rank has finished only if its own program says so before it is out. Otherwise the job waits 30 s for its restart, as for
a silent one. The case failed before and passes now.

**Cost.** A `close` within 30 s of a drain waits out that time, unless the drained ranks restart.
