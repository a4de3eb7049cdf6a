# Where Slurm tracks all of a step's processes, members get its warning signal twice

Rank: 3. Status: open. Tests: `cases.launching.member_is_warned_twice`.

**Found by** reading the code, and then reproduced with `proctrack/linuxproc`. With `proctrack/pgid` each gets one. By Slurm's source so it does with `proctrack/cgroup`, unless `SignalChildrenProcesses` is set.

**Cause.** A member's `srun` runs inside the ranks' step, so that it shares its nodes' fate. Slurm signals every step: the member's tasks, and that `srun`, which passes the signal on.

| Way | What stops it |
|---|---|
| Block or ignore the signal in `srun` | It takes its signals with `sigwait`, which gets those too |
| Run `srun` outside the step | A process cannot leave Slurm's tracking. On the batch node, all members would be lost with that node |
| Pass signals on through the task, as for the ranks (bug 620) | Slurm reaches `srun` in any process group |
| Let `srun` go once the member runs, as for the ranks | MPI needs it |

These were reasoned, not tried. A handler that only sets a flag is not harmed.
