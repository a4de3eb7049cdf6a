# Flux killed a sound member whose processes ended over 30 s apart

Rank: 2. Status: fixed. Tests: `cases.members.flux_kills_member_whose_processes_end_apart`.

**Found by** a model that compared the launcher with the sources of PBS, Flux and MPICH.

**How it showed.** On a stand-in for Flux, one process ended with 0 and the other had 40 s of work left. It was killed, and the member counted as failed.

**Cause.** Flux's default `exit-timeout`.

**Fix.** Members start with `-o exit-timeout=none`. That is safe only with [5202](5202-one-failed-process-never-restarts-member.md) fixed. They also have `-o exit-on-error`, for a process that is killed with its parent. Neither option has been run under real Flux.
