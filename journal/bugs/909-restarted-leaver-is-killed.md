# When all others died, a rank that had left and still worked was killed if it was a restart

Rank: 1. Status: open. Tests: `cases.respawning.drained_restart_is_killed_at_work`, `cases.respawning.restarted_leaver_is_killed`.

**Found by** a model that tried to break the fix of [bug 750](750-living-leaver-blocks-resume.md). It is older than that fix.

**How it showed.** A rank that had once been restarted put "done", left, and went on to write its results. The others died, and `--respawn` killed it.
The job resumed from a snapshot that had "done", and exited with 0 without those results.

**Cause.** `DeadStoreWatch` took every restart that had opened the store for one that was stranded in it. Nothing told it that one had left.

**Fix.** A restart that has left in good order writes a mark, and is then let run to its end like a first process.
The mark names the launch and the incarnation, and counts only if the rank's newest `open` has noted the same. So one from an earlier life, or from a process that was replaced, holds nothing up.

**Test.** The case fails before the fix.

**Cost.** What is open of bug 750 now holds for restarts too: if the leaver waits for the others, the job stands still until an operator ends it.

**Limits.** A restart is still killed if its `leave` has not returned, or it could not write the mark. So is one that called `leave_after_error`, or stopped in `close` because it was drained or had timed out.

**Reopened** for those limits, as a drained restart that works on is killed. The first test shows that at 1a94ae0c, in 1 of 1 runs; its control passes. A rank could write its mark when a view has drained it out. That was not tried, for lack of time.
