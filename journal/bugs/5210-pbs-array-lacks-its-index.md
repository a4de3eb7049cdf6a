# The ranks of a PBS array lacked `PBS_ARRAY_INDEX`

Rank: 3. Status: fixed. Tests: `cases.hosts.ranks_of_pbs_array_lack_their_index`.

**Found by** a model that compared the launcher with the sources of PBS, Flux and MPICH.

**How it showed.** A program that picks its case by the index, with a default, did the same case in each subjob.

**Cause.** PBS gives the variable only to the script, and `launch` dropped nearly all `PBS_` variables as one host's.

**Fix.** A `PBS_` variable that the host lacks comes from the script, but for the three that number a task or a host.
