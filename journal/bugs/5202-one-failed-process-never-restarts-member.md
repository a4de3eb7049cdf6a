# Without Slurm, a member was not restarted while any of its processes ran

Rank: 2. Status: fixed. Tests: `cases.members.member_with_one_failed_process_is_never_restarted`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** One of a Python member's two processes ended with an exception. The other waited in the store, which excused the member from `--hung-after`, and the job hung.

**Cause.** MPICH's launcher ends the others only if a process dies of a signal or has begun MPI. Only the launcher's exit told of a failure.

**Fix.** With [a parent for each process](../members-own-exit-codes.md), the member has failed as soon as one process has. The launcher gets 2 s to pass on the last output, and is then killed.
