# Outliving a node under Slurm

## The problem

The first script was one `srun --no-kill --kill-on-bad-exit=0 --wait=0`. Its test killed a task and then
marked the node down, which is the one order of events that Slurm forgives. With each `slurmd` in its own
network and PID namespace, and the cable pulled before the processes are killed, a node that came back after
2 s ended all eight ranks: `Aborting, io error and missing step on node 4`, exit code 137.

The cause is in `src/api/step_launch.c`, alike in 22.05 and in the source of August 2026. A node that registers without its step makes the
controller tell `srun`, which writes to the step's connection, gets a reset, and kills the step. No option is
consulted. With `ReturnToService=2` that always happens. With the default it races with the news of the node's
failure, and we saw both outcomes.

## Options

| Option | Result |
|---|---|
| One `srun`, with any options | Aborts, as above |
| One `srun`, killed once the ranks run | 5 of 6 ranks finished after a reboot, and it costs nothing at scale. But a healthy MPICH job was cancelled in `MPI_Finalize`: `failed to send temp kvs to srun`. Exit codes are lost too |
| One `srun`, stopped once the ranks run | The same job hung in `MPI_Finalize` |
| `srun --async` | Only in the newest Slurm, and needs the step manager. Not run |
| **One `srun` for each node** | All surviving ranks finish. At 500 nodes: 2 GB, 2,510 threads and 1,506 ports on the batch node, against 8 MB, 5 and 23; the last rank starts after 5.9 s, against 3.0 s |

An MPI world cannot span steps, so `SLURM_MPI_TYPE` keeps the single step, and with it the abort. We know no way
around that. The site's `MpiDefault` does not select it, as it says nothing about the program.

## The batch node

With `--no-kill`, Slurm takes a dead batch node out of the job like any other. The steps go on, and nothing
ever ends the job. Three things follow.

- **Output cannot go through `srun`.** A task blocks once the connection to the silent node is full. With 12 MB a
  rank sent that way, the test's job never ends. A file for each node was tried first, but Slurm hands
  such a file straight to the tasks, and two ranks' lines ran together. So each rank has a file, and the batch
  script copies whole lines.
- **Somebody must end the job.** Two standbys do, on the middle and the last node. Letting the last rank do it
  would need a wrapper that outlives the program and passes on its signals. Standbys get a heartbeat on their
  input, so a healthy job asks the controller nothing.
- **A batch node that comes back** makes the controller requeue the job (`Batch JobId=1 missing from batch node`),
  unless a step was created in the last `BatchStartTimeout` + 10 s. So standbys start empty steps while the silent
  node is still in the job. This rests on the controller's source, not its manual; if it changes, the job is requeued.
  A node must stay away for the 3 s that the standbys take to notice. With `ReturnToService=2` it stays in the job,
  and the standbys use up to 1,200 steps an hour.

A standby cancels only on evidence that every step is over. `squeue` is not enough: it listed the steps of down and
rebooted nodes as running for as long as we watched. `sstat` prints a line for a live step, an error for a silent node,
and nothing for a node that has rebooted, so only "nothing" or "no longer in the job" counts.

## Smaller findings

- A node that is dead at the start would make `open` wait for its timeout and then fail. An empty step on each
  node finds it first, in about 3 s, and ranks are numbered over the rest.
- The `srun` of a lost node exits with 0 in 22.05, and with 1 since 23.02 (`_node_fail_handler`). The script ignores
  the code of a node that has left the job, and the test imitates the newer `srun`.
- `OOMKillStep` came in 24.11. `srun` reads `SLURM_OOM_KILL_STEP`, although its manual says `SLURM_OOMKILLSTEP`.
  This is from the source; only 22.05 was run.
- In 22.05, `--overlap` does not share memory that is given for each CPU, and the standbys failed to start until they
  had `--mem=0`. The test's cluster sets `DefMemPerCPU` for that reason.
- A wrong guess: half of the runs with a rebooted batch node were requeued, and the standbys looked too slow. The test's
  bridge took its address from a port, and changed it when that node went, which cut everyone off from the controller.
- Not run: NFS, GPUs, cgroups, and the step manager, which lives on the batch node.
