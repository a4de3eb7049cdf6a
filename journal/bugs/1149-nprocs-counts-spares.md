# `SLURM_NPROCS` counted the tasks of spares

Rank: 3. Status: fixed. Tests: `cases.launching.launch_renumbers_cyclic_ranks`.

**Found by** a model testing `launch`.

**How it showed.** It was above `SLURM_NTASKS` and the store's size.

**Cause.** `launch` corrected only `SLURM_PROCID` and `SLURM_NTASKS`.

**Fix.** It also sets `SLURM_NPROCS`, `SLURM_STEP_NUM_TASKS`, `SLURM_GTIDS` and `SLURM_LOCALID`.
