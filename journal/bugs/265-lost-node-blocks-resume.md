# If all ranks died over a lost node, `launch` never used its spare, and could not resume

Rank: 2. Status: fixed. Tests: `cases.respawning.lost_node_that_kills_all_ranks_never_resumes`.

**Found by** a model testing the operator's tools.

**How it showed.** A node lost power, and the program aborted on all others a second later. Their restarts waited for the lost rank until the job failed.

**Cause.** Ranks moved to a spare only while a store ran, and a store starts only with all its ranks.

**Fix.** They also move once all other ranks, and most of the job, are restarts that wait in `open` (`tools/batch/dispatch`). The lost node's old ranks are killed if it returns.

**Cost.** None is known.
