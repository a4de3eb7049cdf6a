# Launching under Slurm

This supersedes the choice of a step for each node, and the standbys, in [slurm.md](slurm.md). Its findings about `srun` still hold.

## The problem

`srun` kills its whole step when one node reboots. The script's answer, an `srun` for each node, asked the controller four questions a node,
could not use `--gpus`, and knew nothing of spares, MPI jobs or requeues.

## How many steps

Slurm's rate limit, where a site turns it on, is by default 30 requests at once and 2 a second after that. `bench/slurm_start` ran each shape once with that limit, on 256 daemons
of Slurm 26.05 on three shared cores. The rivals are `bench/slurm_steps.sbatch`, at their cheapest: bare `srun`s, where b7aa303 also probed each node. The last column is from eight nodes in chassis of two.

| Steps | Open after | Requests served, refused | At 2,000 nodes, by arithmetic | Ranks lost to one reboot |
|---|---|---|---|---|
| One for each node | 259 s; 57 s at 64 nodes | 513; 3,673 | 4,001 requests: 33 minutes, against a timeout of 5 | That node's |
| One for each chassis of 64 | 3.7 s | 9; 0 | 32 steps. As many steps of 8 nodes took 19.7 s, with 65 requests and 81 refusals | The whole chassis. Two reboots take two, which is more than the store survives |
| **One, whose `srun` is killed once the tasks run** | 4.3 s; 3.8 s at 16 nodes | 10; 0. 16 at 16 nodes | No wait for the limit. Nodes take up to 2.5 s to see the roster | That node's |

A step costs two requests, and the times follow: (513 - 30) / 2 is 242 s. Up to 3 s of each figure is the scheduler's own delay.
So a step for each chassis is fast enough, and loses on what a reboot costs.

The last had been tried and dropped, because MPI needs `srun` and exit codes go through it. Both objections fall if each task is a small parent of the
rank that posts its exit code, and MPI runs in steps of its own. Slurm still places and binds one task for each rank, so `--gpus` works as for a plain `srun`. Spares
are tasks of the same step that wait, so a restart asks Slurm nothing. `srun` has a child that cancels the step if it dies, so both are stopped before they are killed.

A wrong guess: that `--no-kill` on the job was enough. Without it on the step too, setting one node down killed the step everywhere.

## Files, not connections

The supervisor must be able to move, as the batch node can fail. With its state in one file, taking over is creating `term.N` and reading that file, and any node can.
The period grows with the job, so that the file system sees about 1,000 operations a second at any size. The price is 30 s to notice a loss at 2,000 nodes; the store itself does not wait for that.

Silence in files is not proof, since a file system can hang for some nodes. The first design had a node kill its ranks once it was declared lost, which could have
destroyed every copy of a range. Now nothing is killed, and a slot moves only if the store has suspended its ranks too.

The reverse case was missed until a test hung: a node that loses the job's network and keeps the file system. So the store's view counts as evidence by itself,
and a supervisor that reaches neither the store nor Slurm stands down.

## The batch node

| Event | Seen with Slurm 22.05 | Answer |
|---|---|---|
| Power off | The job stays, with nobody to end it | Take over, save, and cancel at the end |
| Reboot | A requeue, unless a step is under 20 s old | Empty steps, as before |
| Set down | The script gets SIGKILL, and the job fails within a second. Tasks get SIGTERM, and `squeue` gives the reason `JobLaunchFailure` | `scontrol requeue` still works then, so a task calls it |
| Back from a long cut | The script is killed. In both of our runs the job went on | Either of the above |

A cancelled job has another reason, and a test checks that it is not requeued. Nothing can be saved when the node is set down, as the ranks get the same SIGTERM.

## MPI members

A member's `srun` runs on the member's first node, so losing the batch node costs one member and not all. MPI fails before the supervisor knows why, so a failure counts against a member
only once all its nodes have reported since. In the test, a member was restarted within 2 s of its node's return from a reboot, and the result was that of a calm run.

MPICH 4.0 over UCX's TCP hung in `MPI_Finalize` at the end of most members. A small MPI program without the store did not hang in 6 runs, so the cause is not known. The test uses Open MPI with PMIx.

## Newer Slurm

24.11.7 and 26.05.3 were built from source, and `tests/users/test_slurm.py` was run with each first on the `PATH`. The fear was that a newer Slurm would end a step whose `srun` is gone. Neither does.
What did differ:

| Seen | Answer |
|---|---|
| 26.05 does not kill the script when the batch node is set down. It does so at the node's next registration, 45 s later, and the job goes on | Nothing: a node takes over as for a power loss. The test allows this outcome only from 25.11, whose source first has the change |
| With `enable_stepmgr`, a reboot of the batch node requeued the job in spite of the empty steps | Accepted, as no step could start again anyway. The snapshot of the takeover makes it cheap |
| With `enable_stepmgr` and the batch node off, a member's new step has nobody to ask | Found by reading: it would have used a spare and then been given up as failing by itself. The ensemble now saves and requeues, and gets the bits of a calm run |
| Tasks are told only the default topology | The script asks `scontrol` for the partition's, and hands it to the ranks as a file |

## An operator's mistakes

| Tried | Before | Now |
|---|---|---|
| `HOLDFAST_SNAPSHOT_EVERY` alone, as the manual advised | The job did not start | It saves in the default directory |
| `holdfast snapshot` from a login shell | Needed the script's variable, and would then prune to 2 whatever the job keeps | The script notes both in the job's directory |
| `holdfast drain "$UNSET"` | "Their nodes can be switched off" | Refused, as is `nan` for seconds |
| `srun holdfast launch` | Nothing stopped each task from starting a launch of its own | Refused |

## Not run

cgroups; a real shared file system; more than 256 daemons. A node that comes back is not used as a spare.
