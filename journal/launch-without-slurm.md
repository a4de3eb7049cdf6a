# Launching without Slurm

This builds on [launch.md](launch.md).

## The problem

Three of the five large machines that we compare with run PBS. There a user had to write the whole supervisor. A model trying OpenPBS 23.06 and flux-core 0.92 with
scripts of its own, before this work, saw the following. The stand-ins in `tests/cases/support` take their times from it.

| Set-up | Fault | Result |
|---|---|---|
| Flux, one job | A node | Every rank is killed after 23 s |
| Flux, one job for each rank | A node | The store lives |
| PBS, `pbs_tmrsh` for each rank | A node | PBS begins to kill the job after 439 s |
| The same, with `-W tolerate_node_failures=all` | A node | Alive at 461 s |
| The same | The first node | The store serves for over 70 s. Then PBS ends the job, with no snapshot |
| The same | The time limit | No snapshot |

## The design

The supervisor already spoke to its tasks through files, so little of it was Slurm's. That part is now behind `Scheduler` (any process) and `Allocation` (the script).
Without Slurm, `--remote` starts one *agent* on each host, once. It starts the host's tasks, and ends them when a flag on the noticeboard says so. Spares wait as before, so restarting a rank starts nothing remotely.

The options below were weighed by reading, not by measuring.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How users' text crosses ssh, `pbs_tmrsh` and `mpiexec` | It does not. The command is this program and a base64 ticket. The process reads the rest from the orders, and becomes the user's program | Quoting for each launcher. ssh adds a shell, `pbs_tmrsh` adds none, `mpiexec` splits at a colon, and a site's wrapper may do anything. The price is that each of a member's processes reads one file |
| What a job is | A name that the user gives. Each launch with it is the next run, so all rules for requeues apply unchanged | The batch system's ID. A resubmission has a new one and would start empty, Flux has one for each agent, and ssh has none. A default name would make unrelated work resume |
| Whether the last run is over | Its nodes have not reported for three periods, and its store does not answer. It is then fenced by a flag | Taking a later run for proof, as under Slurm. Here anybody can start one beside a job whose script has died |
| Ending a member's old processes | Each host kills those that bear an older attempt's mark | Trusting `mpiexec`, which may have gone with its host. A remote `kill` needs the launcher that may be broken |
| Whether the supervisor is cut off | It starts `true` on a host that still reports, where it would ask `squeue`. Flux has `flux ping`, as a job would wait for a core | The store's silence alone. With a dead store, supervisors would take turns every 12 s, and none would count 30 s of a node's silence |
| What SIGTERM means | That this host ends. It posts no exit codes, so it is lost like any other | That the job ends. One host's clean shutdown would end all. And a handler's exit with 0 would pass for finished work |
| The remote commands | They are kept until the end | Killing them, as `srun` is. That would kill the agent behind a command that only execs |
| Requeues | Save, `--resubmit`, end, exit with 75 | `qrerun`, which usually needs an operator. Flux has nothing like it |

The presets' options and the form of `qstat -f` and `flux job timeleft` are written from memory of those programs. The stand-ins accept what `launch` sends, so they prove nothing about that.

## What has been run

Each case of `tests/cases/hosts` ran on four shared cores, beside the others. All are with the stand-ins.

| Case | Result |
|---|---|
| Text through ssh and `mpiexec`; a member that always fails | Passed |
| The guide under ssh, losing the first host | Passed, with the bytes of a calm run. The other hosts were not lost in turn |
| The guide under PBS, at the time limit, resubmitted | Passed, with the same bytes |
| A second launch, exit with 75, resuming, `--cancel`, a removed folder | Passed |
| The first host cut off, and another dead at the start | Passed |
| The guide under Flux, with a stopped member and a lost host | The first form failed: its `kill` found no process. The member now stops itself. **That run failed too:** restarted members exited with 1. The stand-in was edited while it ran, and raised KeyError. The stopped member had been named and restarted. It has not been run again |
| Flux loses its first node | Saved, and the next run was refused without consent. Resuming failed, as the stand-in looked for its scheduler on the dead host. With that mended: **it failed in another way.** The stand-in took the dead host's closed connection for the script's end, and killed the job before any takeover. With that mended too: it passed |
| An MPICH member of two hosts loses one | **Does not pass.** It restarted from cycle 3 and printed the calm member's sum. Then neither member ended. One process was looked at, and spun in `MPI_Finalize`, in UCX, as in [launch.md](launch.md) |

Of Slurm's tests, only the control of `stopped_member_idles_the_guide` ran, on the last commit, and passed.
Not run: `tests/batch` (`hosts_test.cpp` has never been compiled), the lint, the PBS control of the first node's case, and a build of the first commit by itself or after the formatting.

## What is left

0. Run the two Flux cases again. Run what is listed as not run. Find why MPICH hangs in `MPI_Finalize` (try another UCX transport, and a program without the store); until then `mpi_member_hangs_without_its_host` fails, and has no mark or bug file.
   Check that the guide's members are still at work when cycle 2 is reported, or the faults of those cases come too late to prove much.
1. Run real OpenPBS and Flux once, and correct the presets and docs/hosts.md. Look first at: `--requires=host:`, `-o pmi=off` and `flux ping HOST`; whether a member that
   `flux run` has lost holds its cores for 23 s; whether `pbs_tmrsh` works from a sister node; whether `stime` is there as the script starts; how `mpiexec` starts its daemons under PBS.
2. Run all Slurm tests on the first commit, and have another reader check the promises under load.
3. An emergency save on SIGTERM, so that a job which PBS kills loses no write. The hold and the seal exist. What is missing is a way to tell a job's end from one host's.
4. Messages of a refused run still speak of a requeue, with one sentence added. `task_ending.cpp` still calls Slurm directly, behind `has_controller`.
5. At thousands of hosts, the script has a process for each. A tree of agents would spare that. Nothing above eight hosts has run.
