# A rank that was restarted during `open` moved the whole job to a worse network

Rank: 3. Status: fixed. Tests: `cases.startup.restart_in_open_moves_job_to_worse_network`.

**Found by** a model that tried to break the fix of [bug 642](642-two-cuts-fail-start.md). With `HOLDFAST_PORTS` set, the job ran on `eth0` though `ib0` had never failed.

**Cause.** The dead rank's refusal counted against the first network. Its restart had the same port, and answered on the second. That fix had widened the window from milliseconds to seconds.

**Fix.** If a new process has arrived during a try, rank 0 begins again with the first network.

**Test.** The case fails before the fix.

**Cost.** Such a start takes one more try.
