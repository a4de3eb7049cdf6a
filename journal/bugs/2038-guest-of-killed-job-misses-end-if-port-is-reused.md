# A guest of a killed job never gets `Closed` while another program listens on one rank's old port

Rank: 2. Status: fixed. Tests: `cases.guests.guest_of_killed_job_misses_end_if_port_is_reused`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** All ranks run on the guest's machine and are killed. Another job, with its own directory and the same HOLDFAST_PORTS, then starts there. A monitor that repeats after `Unavailable` never ends. With --plain the program is a small TCP server that answers with an error line, and not Holdfast.
Promise: the manual (a guest's calls end `Closed` if all ranks of a job on its machine were killed).
With --control the other program listens on a port that the job never had.

**Cause** (read; the control shows that the port decides): have_all_exited in src/guest/guest.cpp asks is_vacant_here for each contact, so any listener counts as a live rank. Guest::has_job_ended ignores that the listener has just failed to prove the job's secret.

**Fix.** The job's record names each contact's listening socket, and the kernel tells which socket has the port now ([proof-of-exit](../proof-of-exit.md)). The case and its control exit with 0.

**Cost.** A new form of `holdfast.job`.
