# Under Flux, ranks and members saw no GPU

Rank: 3. Status: fixed. Tests: `cases.hosts.flux_hides_gpus_from_ranks`.

**Found by** a model that compared the launcher with the sources of PBS, Flux and MPICH.

**How it showed.** On a stand-in for Flux, each rank had `CUDA_VISIBLE_DEVICES=-1`.

**Cause.** Flux hides all GPUs from a job that asks for none.

**Fix.** Both of the preset's commands have `-o gpu-affinity=off`. That has not been run under real Flux.
