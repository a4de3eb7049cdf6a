# If one rank dies while the job's directory gives errors, `run` kills all others

Rank: 1. Status: fixed. Tests: `cases.launching.run_dies_if_rank_dies_in_outage_of_directory`.

**Found by** a model testing the operator's tools.

**How it showed.** The job's directory gave `EIO` for a few seconds, as after a Lustre eviction, and one of six ranks was killed. `run` exited with 1 and took the five healthy ranks along, with no last snapshot. So all acknowledged writes since the newest snapshot were lost. It showed in 4 of 4 runs of the case and not in the control. On a FUSE file system it showed with `EIO` and `EACCES`, with and without `--respawn`, and with `ESTALE` without it. Neither fault alone did any harm. 1a94ae0c has it too. The promises: an acknowledged put survives a crash, and `run` carries on when ranks die.

**Cause** (read, not proved by a fix). The loop in `cli/run.cpp` catches nothing, and the end of `Job` kills the ranks. A second after the job's first exit, `StartWatch::review` reads the meeting and the record, which throw. With `ESTALE` they read as absent, so it takes the job for one that has yet to start, and throws as it writes the failure. With `--respawn`, the `Respawner`'s look at the record throws first. The tasks of `launch` catch such errors in each round.

**Fix.** While a rank runs, no error ends `run`. It says what failed, keeps the exits that it has not dealt with, and tries again. The case passes with `--respawn` too.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** A restart waits for the directory. If that never works again, `run` waits for the ranks that are left.
