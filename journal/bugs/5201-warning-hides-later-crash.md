# Without Slurm, a member that had handled a warning could crash and pass for done

Rank: 1. Status: fixed. Tests: `cases.members.warning_hides_members_later_crash`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** A member handled SIGUSR1 once, and aborted later. It was not restarted.

**Cause.** As in [5200](5200-signalled-mpiexec-passes-for-done.md). Once MPICH's launcher has passed a signal on, it no longer reports its processes' deaths.

**Fix.** The same. The test also demands that the warning arrives exactly once through the new parent, and reaches a program under `timeout`.
