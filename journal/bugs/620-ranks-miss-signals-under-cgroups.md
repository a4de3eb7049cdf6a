# Where Slurm tracks processes by cgroups, the ranks of `launch` got none of its signals

Rank: 2. Status: fixed. Tests: `cases.launching.signal_to_task_misses_its_rank`, `cases.launching.rank_under_timeout_gets_no_signal`.

**Found by** reading Slurm's `proctrack/cgroup` plugin, for [bug 271](271-batch-node-set-down.md).

**How it showed.** A signal to the children of `slurmstepd` reached no rank. So a program would get no warning signal, and no SIGTERM before the kill.

**Cause.** That plugin sends all signals but SIGKILL only to Slurm's own tasks, unless `SignalChildrenProcesses` is set. The ranks are their children. The tests' Slurm tracks process groups, which hid that.

**Fix.** Each task passes signals on to a process group that holds its ranks (`tools/batch/signal_relay`). The group's leader is a small process of the task's. If a signal has reached it from outside,
the ranks have that too, and get no second one. It kills the group when the task dies, as Slurm did.

**What failed.** At first a rank that made a group of its own, as `timeout` does, still got nothing. A model that tried to break the fix found that. Such a rank is now signalled itself, as by `srun`.

**What was considered.** Slurm's settings could tell whom it signals, but that takes one more request, and knowledge of each plugin and release.

**Cost.** One more sleeping process for each task, and signals come 50 ms later. With `proctrack/pgid`, Slurm's accounting does not see the ranks.

**Not shown** on a Slurm with cgroups. The case sends the signals as that plugin does.
