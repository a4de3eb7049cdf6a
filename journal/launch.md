# Launching under Slurm

This supersedes the choice of a step for each node, and the standbys, in [slurm.md](slurm.md). Its findings about `srun` still hold.

## The problem

`srun` kills its whole step when one node reboots. The script's answer, an `srun` for each node, asked the controller four questions a node,
could not use `--gpus`, and knew nothing of spares, MPI jobs or requeues.

## How many steps

Slurm's rate limit, where a site turns it on, is by default 30 requests at once and 2 a second after that. `bench/slurm_start 256 SCRIPT true` counted
the requests, with 256 daemons of Slurm 22.05 on two shared cores. That version has no limit, so the third column is arithmetic.

| Steps | Requests at 256 nodes | Wait for the limit at 2,000 | One reboot takes |
|---|---|---|---|
| One for each node, and a probe (b7aa303) | 1,028; 19.2 s from `sbatch` to the end | 8,000 requests: over an hour | That node |
| One for each chassis of 64 (not built) | 8 | 64 requests: 17 s | Its chassis. Two reboots take two, which is more than the store survives |
| **One, whose `srun` is killed once the tasks run** | 6, as at 16 nodes; 9.4 s | None | That node |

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

## Not run

Any Slurm but 22.05, and so the rate limit itself and `enable_stepmgr`; cgroups; a real shared file system. A newer Slurm may end a step whose `srun` is gone, which is the first thing to check.
A node that comes back is not used as a spare.
