# Deferring SIGTERM under `launch`

When its batch node is set down, Slurm 22.05 ends the job, and `launch` saves the store within `KillWait`. With `proctrack/linuxproc`, Slurm's SIGTERM
killed the ranks first ([bug 271](bugs/271-batch-node-set-down.md)). A prototype that put death off for a fixed 2 s showed that a handler is enough:

| Slurm 22.05, `linuxproc`, `KillWait=2` | Runs that kept their writes |
|---|---|
| b9d89b05 | 0 of 3 |
| The prototype | 3 of 3 |
| The prototype under `sh` | 3 of 3 |

**The rule.** A task that gets SIGTERM shows a sign on its host ([bug 2404](bugs/2404-ranks-as-nobody-beat-save-when-batch-node-is-set-down.md)) until the save has ended, or for 2 s if there is none. A rank that would die of SIGTERM waits while it sees that sign, and then does.
Slurm may signal the rank first, so the rank gives the sign a second to appear, unless the task sent the signal.

These were reasoned, not tried:

| Option | Why not |
|---|---|
| A fixed delay | Too short for a large save, and too long for every `scancel` |
| Wait inside the handler, with no thread | The interrupted thread may hold the rank's lock |
| Ignore the signal if `slurmstepd` sent it, and let the task send it again | It needs no thread. But a wrapper passes the signal on under its own ID |
| Install the handler only on sites that need it | It would have to infer that from Slurm's settings and release |
| Start ranks with SIGTERM blocked, or ignored | That disables the program's own handler, or a wrapper's trap |
| Trace the ranks | No debugger could attach |
| Keep the script alive, or the ranks outside Slurm's tracking | The script gets SIGKILL, and a process cannot leave its cgroup |

The hold has since come to end only on evidence that no save is due, and to cover every way in which a rank ends itself, for which it is traced during the hold alone: see [the sealed emergency save](sealed-emergency-save.md).

**What it replaces.** The task no longer searches its descendants for wrappers of ranks that have no handler.

**Costs.** One sleeping thread in each such rank. A sleep may return `EINTR`, on every kind of site. `kill` of one rank takes a second. A wrapper now gets SIGTERM at once.
A program that raises SIGTERM itself, and a forked child, die as before. A save that takes longer than `KillWait` is still lost, which 4 TB would be.
