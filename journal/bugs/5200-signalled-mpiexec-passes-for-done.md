# Without Slurm, a member whose `mpiexec` was signalled passed for done

Rank: 1. Status: fixed. Tests: `cases.members.signalled_mpiexec_passes_for_done`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** SIGTERM to a member's `mpiexec`, or PBS's warning signal to the job, killed the member in mid-work. It was called done, and the job exited with 0.

**Cause.** MPICH 4.0's launcher passes such a signal on, and then mostly exits with 0. Nothing else saw how the processes ended.

**Fix.** There is now [a parent for each process](../members-own-exit-codes.md), which notes its exit code. A member is done only if the launcher and each process exited with 0.
