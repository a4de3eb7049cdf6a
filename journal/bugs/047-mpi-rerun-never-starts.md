# With MPI and `HOLDFAST_PORTS`, a rerun after a killed job never started

Rank: 2. Status: fixed. Tests: `cases.startup.mpi_rerun_never_starts`.

**Found by** a model testing membership.

**How it showed.** Every `open` timed out, saying that the dead job may still be running.

**Cause.** Each new rank listened on its dead forerunner's port, and then sat in the all-gather without answering. Rank 0 took them for
silent ranks of the old job.

**Fix.** Only rank 0 listens until it has settled that the directory is free. The case failed before and passes now.

**Cost.** One more all-gather of 4 bytes, so that all ranks still learn of one that cannot listen.
