# With `--distribution=cyclic`, `launch` gave processes other ranks than MPI's

Rank: 1. Status: fixed. Tests: `cases.launching.launch_renumbers_cyclic_ranks`.

**Found by** a model testing `launch`.

**How it showed.** `down_ranks`, a barrier's list and `rank-N.out` named the wrong processes.

**Cause.** `launch` numbered ranks node by node.

**Fix.** Each node reports Slurm's numbers for its tasks, and ranks follow their order, without the spares. A slot has a list of ranks in place of a span.
