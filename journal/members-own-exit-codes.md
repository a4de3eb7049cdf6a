# Only a member's own processes say how it ended

## The problem

Without Slurm, `launch` took the exit code of `mpiexec` for the member's. MPICH 4.0's launcher is wrong in both directions. Once it has passed a signal on, it exits with 0 for processes that died ([5200](bugs/5200-signalled-mpiexec-passes-for-done.md), [5201](bugs/5201-warning-hides-later-crash.md)).
And it waits for the rest when a process without MPI fails ([5202](bugs/5202-one-failed-process-never-restarts-member.md)). A site's own command may be worse ([5205](bugs/5205-mpi-command-passes-for-its-member.md)).

## The design

The `holdfast` process that used to become the program now stays, as its parent. It makes an empty file in a folder of that start, and renames it to the exit code. The process that runs `mpiexec` lists the folder once a round.
A process that is killed with its parent leaves a file with no code, which is never a success.

The options were weighed by reading. Only the last was built.

| Option | Why not, or why |
|---|---|
| Shield `mpiexec` from signals | It mends 5200 for one launcher, and none of the others |
| Have the library report a clean `close` | Members need not attach, and may work on after a close |
| Trace the program, so that it keeps its process ID | No debugger could attach to a member |
| Tell the node's task, over its socket | No files, but the verdict then needs the supervisor to count processes over all nodes, and a member in its own network namespace cannot reach that socket |
| A parent, and a file for each process | It needs nothing that the process did not need already |

## Signals

The parent could keep the program in a group of its own and pass every signal on. But it cannot pass on SIGSTOP or SIGKILL, and a signal to a whole session would arrive twice.
So the program stays in the group that the launcher has made, and the parent blocks all signals. It passes one on in two cases. The program has left the group, as `timeout` does; it used to lead the group, so that changed nothing.
Or the launcher made no group, and the signal comes from it.

## Costs

- One more process for each process of a member, and one file, which is removed when that start ends.
- A failure is seen within a round, and the launcher is killed 2 s later, so that it can pass on a traceback.
- A process that dies of signal N now gives the member 128 + N, as under Slurm. MPICH gave N.

Under Slurm nothing changes: `srun --kill-on-bad-exit` tells the truth, but for a lost node's tasks, which the supervisor knows of.

## The killer's number

[5203](bugs/5203-killed-member-passes-for-done.md) was planned to get a flag of its own on the noticeboard. A number that no attempt can have does the same, and needs no new kind of file or evidence.

## Flux's queue

To cancel a member's queued start ([5220](bugs/5220-flux-queue-holds-up-restarts.md)), the obvious way is to give each job a name. But a user who needs more cores must write the whole `flux run` command, and would have to get that name right.
The ticket is in every such job's command already, so the pending jobs are searched for it. That costs one call for each pending job at each restart.
