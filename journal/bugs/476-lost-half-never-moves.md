# If all ranks died over the loss of half the nodes, `launch` used neither its spares nor `--requeue`

Rank: 2. Status: fixed. Tests: `cases.respawning.lost_half_never_moves_to_spares`.

**Found by** a model that tried to break the fixes of bugs 462 and 472.

**How it showed.** The restarts waited in `open` until they were given up.

**Cause.** Ranks moved without a running store only if most of the job waited, as the others might be running it elsewhere.

**Fix.** They also move if all the others are on nodes that Slurm has taken out, or that were drained.

**Cost.** The move waits until Slurm has taken the nodes out, which took about 35 s with `SlurmdTimeout=10`.
