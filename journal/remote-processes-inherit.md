# A remote process starts as the script's child would

## The problem

`srun` gives a task the script's variables, umask and limits, and nothing else. Without Slurm, `launch` laid the script's variables over those of the remote command, and passed on no more.
So an unset `HOLDFAST_RESTORE` came back ([5207](bugs/5207-unset-variable-reaches-the-ranks.md)), snapshots were readable by all ([5208](bugs/5208-remote-ranks-ignore-umask.md)), and models overran their stacks ([5209](bugs/5209-remote-ranks-lack-stack-limit.md)).

## The design

The orders carry the umask and all soft limits. An agent drops each of its own variables but those that describe its host; [the manual](../docs/hosts.md#the-environment) lists them.

`HOLDFAST_NODE`, `HOLDFAST_DOMAIN` and `HOLDFAST_ADDRESS` are on that list. The plan dropped them too. But a site may set each host's domain in a start-up file, and to drop that would silently put copies into one chassis.

## Members

A member's process is started by MPI's launcher, and needs whatever that adds. Nobody has a list of those names. The options were weighed by reading:

| Option | Result |
|---|---|
| Drop only stray `HOLDFAST_` names | Any other variable still comes back, as after `module unload` |
| `HYDRA_ENV=none`, against copies of the first host's GPUs ([5212](bugs/5212-member-gets-gpus-of-first-host.md)) | Only for MPICH, and `--mpi 'env X=1 mpiexec …'` would silently lose X on other hosts |
| Drop the names that the agent has dropped | A launcher may set the same name, as Open MPI can `LD_LIBRARY_PATH` |
| Compare names and values with what the agents were started with | Chosen |

Each agent leaves its first environment on the noticeboard, which only the user can read. An entry that equals one of this host's, or of the launcher's host's, did not come from MPI. It is dropped, or replaced by this host's if it describes the host.
That works for any launcher. It costs a file for each host, and two small reads for each process.

If members reach their hosts by another route than agents do, that route's start-up variables pass for MPI's.
At first all `HOLDFAST_` names were dropped for that reason. A model testing the change showed that this lost the settings of an `--mpi` command ([5226](bugs/5226-mpi-commands-settings-are-dropped.md)), so only `launch`'s own are.
