# Launching without Slurm

This builds on [launch.md](launch.md).

## The problem

Three of the five large machines that we compare with run PBS. There a user had to write the whole supervisor. A model trying OpenPBS 23.06 and flux-core 0.92 with
scripts of its own, before this work, saw the following. The stand-ins in `tests/cases/support` take their times from it, and their signals from the runs [below](#what-real-pbs-and-flux-showed).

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
| What SIGTERM means | That this host ends. It posts no exit codes, so it is lost like any other. But see the emergency save | That the job always ends. One host's clean shutdown would end all. And a handler's exit with 0 would pass for finished work |
| The remote commands | They are kept until the end | Killing them, as `srun` is. That would kill the agent behind a command that only execs |
| Requeues | Save, `--resubmit`, end, exit with 75 | `qrerun`, which usually needs an operator. Flux has nothing like it |

## What real PBS and Flux showed

OpenPBS (`cd7ab5e`, which calls itself 23.06.06) and flux-core 0.92.0 were built from their public sources, outside the project. A server and up to eight hosts ran in namespaces, on three cores of a busy machine.
The cases of `tests/cases/hosts` ran with `qsub` or `flux batch` in place of the stand-ins. [The manual](../docs/hosts.md#what-has-been-run) lists them.

The presets had been written from memory. Their options and the forms of `qstat -f` and `flux job timeleft` were right. The stand-ins had hidden these:

| Fault | Why the stand-in hid it | Now |
|---|---|---|
| Under PBS, no member of two hosts could start, as `mpiexec` tried ssh | The tests set `HYDRA_LAUNCHER` | `launch` sets it |
| With `HYDRA_LAUNCHER_EXEC=pbs_tmrsh` it failed too, in MPICH 4.0.2 and 5.0.2, as `rsh`, `lsf` and `sge`. MPICH quotes its proxy's path for a shell, and `pbs_tmrsh` has none | It took the quotes off | `holdfast` itself stands for rsh, and adds the shell. So it works with any `--remote` |
| A member that began on the first host failed: "cannot find PBS_NODEFILE". Only the other hosts' tasks get that | All had it | The script's is passed on where it is missing |
| Flux's default tree has routers above 33 hosts, whose loss ends the job (read, not run) | It has no tree | `launch` asks for the depth, and refuses spares. That ran with `kary:1` |

A program that logs its signals, on each of three hosts, showed how they kill. We had guessed SIGTERM everywhere, and 5 or 10 s.

| Event | First host | The others |
|---|---|---|
| `qdel`, or PBS's time limit | SIGTERM, and SIGKILL 9 or 10 s later | Only that SIGKILL |
| PBS loses the first host | | Alive 200 s later, when the run ended |
| `flux cancel` | The script gets SIGHUP and SIGTERM, and SIGKILL 5 s later | Killed within 0.4 s, with no signal |
| Flux's time limit | SIGALRM and SIGHUP | SIGALRM, and killed 1 to 1.5 s later |
| Flux loses the first host | | Killed after 22.6 s, with no signal |

Two traps. PBS does not count root's processes, so it ended a root job at once on `qdel`, which first looked like no delay at all.
And in one run the cut let the first host's closed connection through. Flux then ended the job within 7 s, unsaved. A broker that crashes will do the same.

## The emergency save

The plan was to tell a job's end from one host's by counting the hosts that had SIGTERM. Under real PBS that would never have fired. The rule is simpler: the job cannot outlive the script's host there, so SIGTERM to the script is the end.
The script asks the agents to signal their tasks, waits until all hold their ranks, and only then seals and saves. A seal before the hold would fail the programs' writes, and they would exit with the data.
Under real PBS the save had ended 1.7 s after the signal, and four ranks resumed with every acknowledged write. Under Flux there is no time for it.

## MPICH's hang in `MPI_Finalize`

It has nothing to do with the store. A C program of two processes that only exchanges integers hung in 3 of 5, 1 of 5 and 1 of 12 runs, with MPICH 4.0.2 over UCX 1.13's TCP.
One process waits in `ucp_disconnect_nb` for another that has gone on to the launcher's barrier, and no longer answers. [MPICH has since removed that barrier](https://github.com/pmodels/mpich/pull/6596).

`UCX_TCP_PUT_ENABLE=n` did not help (5 hangs in 10). UCX's shared memory did not start between hosts with their own process IDs. So the case links its member with an empty `ucp_disconnect_nb`, and is otherwise as it was.

A model testing this saw the same with a program of its own on one host: 1 of 16 runs printed nothing after `MPI_Finalize` and had to be killed, and none of 16 with the empty function. Later releases were not run for it.

## What a second reading found

A model testing the launcher found these, on the stand-ins.

| Fault | Cause | Now |
|---|---|---|
| A job exited with 0 with a member's work undone ([4460](bugs/4460-member-that-obeys-sigterm-passes-for-done.md)) | Only the task that had started the member doubted its exit code, and only for its own SIGTERM | An agent raises a flag before it signals members, and no code counts from a member with such a host |
| The save failed when hosts heard of it 4.5 s late ([4461](bugs/4461-emergency-save-relies-on-timing.md)) | The seal followed a fixed 1.7 s | Each task confirms its ranks' hold. Ranks that are down in the store are not awaited |
| It failed when the script ran 4.5 s late | The first host's ranks ended after 2 s | They are held for up to 20 s |
| A rank that started after its host's SIGTERM was neither held nor ended | A task took the signal only in the tick after its first roster | It starts none |
| A host file with a byte order mark was refused | | It is read |

The wait for confirmations ends 4 s after the agents were due to look, as a save without one host may succeed and one after PBS's kill cannot.
Slow syncs did not show the second fault, as an emergency save is published before it is synced. Slow writes did.

Five hosts with three writing threads in each rank were then killed 12 times, six of them within 1.5 s of the submission and one just after a host's loss. The programs aborted on a failed write, or had handlers that wrote and exited with 0, or closed the store.
No run was refused or exited with 0. After each resume that got so far, each rank that still had a host read back its last 1,500 acknowledged writes and every twentieth before them, and found all.
A store that is signalled before it has opened makes the script wait for the save until it is killed, which loses nothing.

## What is left

1. No emergency save follows the first host's loss, as both systems give no notice. The next run needs consent, unless the job was handed on and saved itself as it ended.
2. The agents look at the board once a period, so at 2,000 hosts the emergency save begins after PBS's default `kill_delay`.
3. Messages of a refused run still speak of a requeue, and of a step manager. `task_ending.cpp` still calls Slurm directly, behind `has_controller`.
4. Under Flux, a member that needs every core of its hosts waits for ever, as the agent has one. Under PBS, an agent's own errors go to the job's output, not to the file that `launch` quotes.
5. At thousands of hosts, the script has a process for each. A tree of agents would spare that. Nothing above eight hosts has run.
