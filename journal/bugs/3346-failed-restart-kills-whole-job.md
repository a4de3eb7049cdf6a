# If `run --respawn` cannot start a rank again, it kills all others

Rank: 1. Status: fixed. Tests: `cases.respawning.failed_restart_kills_whole_job`.

**Found by** a model testing the operator's tools.

**How it showed.** The program's file was removed, as a rebuild does, and one of six ranks was killed. `run` printed "cannot run", exited and took the five healthy ranks along, with no last snapshot. So one crash lost acknowledged writes. It showed in 3 of 3 runs and at 1a94ae0c too, but not in the control. The promises: an acknowledged put survives a crash, and `run` carries on when ranks die.

**Cause.** `Job::restart` lets the exception of `Process` through, and the end of `Job` kills the ranks, as in [bug 3342](3342-run-dies-if-rank-dies-in-outage-of-directory.md). A `fork` that a limit on memory or processes refuses would do the same, and so would `StandIns::tend`. `launch` counts such a start as an exit with 127.

**Fix.** That of bug 3342: `run` outlives an error in its loop, and tries again. Each try uses up a restart, so the rank is soon given up, and the others carry on.

**Test.** The case shows the fault before that fix, and passes with it, also with `--control`.

**Fix.** That of bug 3342: no error ends `run` while a rank runs. Each failed start is said, and counts against the rank's restarts.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** The rank stays down once those are used up, as under `launch`.
