# A job did not resume from its snapshot if one of its ranks had ended before the others died

Rank: 2. Status: fixed. Tests: `cases.respawning.early_leaver_blocks_resume`, `cases.respawning.early_leaver_blocks_resume_under_launch`.

**Found by** a model testing the operator's tools.

**How it showed.** One rank left and exited with 0, or was drained. When the others were killed, their restarts waited for it until each was given up.

**Cause.** A store starts only with all its ranks, and the launchers restarted only those that had failed.

**Fix.** When every other rank is a restart that waits, `run` and `launch` start the ended ones again, once for each store. Their work since the snapshot has gone with the store, as a finished member's has.

**What failed.** The first version looked twice, 2 s apart, as it does at a store that still answers. With `HOLDFAST_TIMEOUT=5` the rank then arrived as the others gave up, and 2 of 10 jobs failed. A store with no rank left needs no second look.
It also restarted the first ranks to exit from a start that had failed for all, which `users.snapshots` showed as a hang. Ended ranks now stay so if the start has failed.
