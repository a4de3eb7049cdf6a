# Without Slurm, a member that obeyed one host's SIGTERM passed for done

Rank: 1. Status: fixed. Tests: `cases.hosts.member_that_obeys_sigterm_passes_for_done`.

**Found by** a model testing [the launcher for plain hosts](../launch-without-slurm.md). It was in no release.

**How it showed.** A member's second host was shut down. Its handler of SIGTERM had all its processes stop and exit with 0. The member was not restarted, and `launch` exited with 0.

**Cause.** The task on the member's first host had no signal, so it posted the code. The other host still reported for the rounds that make a code count.

**Fix.** An agent raises a flag before it signals members. A task posts no code for a member with such a host, nor any during its own hold. The host is then found lost, and the member restarts.
