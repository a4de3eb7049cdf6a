# `--respawn` restarted no rank that failed before `open`, if the directory had had a job

Rank: 3. Status: fixed. Tests: `cases.respawning.second_stage_is_not_respawned`, `cases.respawning.second_run_is_not_respawned`.

**Found by** a model testing the operator's tools, under `launch`. Reading the cause showed the same under `run`.

**Cause.** Until the new job has started, the record in `HOLDFAST_DIR` is the earlier one's. It says "finished", and a finished job's ranks are not restarted.

**Fix.** `JobNotes` is told which launch was on record at the start, and reads that as no record. `launch` now also tells the ranks, as `run` did, so that their restarts
do not take the earlier store for their own.

**Cost.** None is known.
