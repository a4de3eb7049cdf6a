# Without Slurm, ranks and members lacked the script's resource limits

Rank: 2. Status: fixed. Tests: `cases.hosts.remote_ranks_lack_scripts_stack_limit`.

**Found by** a model that compared the launcher with the sources of PBS, Flux and MPICH.

**How it showed.** `ulimit -s` in the script did nothing, and ranks ended with 139.

**Cause.** Slurm passes limits on. PBS's tasks and ssh's sessions have their daemon's.

**Fix.** Now [remote processes start as the script's children](../remote-processes-inherit.md), with all its soft limits, up to the host's hard ones.
