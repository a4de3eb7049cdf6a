# After all ranks have died, a job passes over its newest snapshot if the program named it

Rank: 3. Status: fixed. Tests: `cases.series.respawn_passes_over_named_snapshot`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** Under `run --respawn` the job resumes from `snapshot-1`, never names the later `step-1200`, and exits with 0, in 4 of 4 runs and 0 of 3 controls. It does log that later writes are lost. The promise: the job resumes from its newest snapshot, or fails if one of another name may be newer.

**Cause.** The rest of bug 2030. `OutsetChooser::newest_own` does not use `newest_of_all`. The job's next save then makes the named snapshot look old.

**Fix.** It calls `refuse_newer_names` too, for the snapshots that its own store or stage has saved.

**Cost.** Such a job resumes only once that snapshot is renamed, moved or named in `HOLDFAST_RESTORE`.
