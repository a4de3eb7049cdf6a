# After a drain, the store closed before a slow spare had opened it

Rank: 2. Status: fixed. Tests: `cases.leaving.store_closes_before_drained_ranks_spare`, `sim.Drain.TheJobWaitsForAsLongAsALauncherAnnouncesTheRestart`.

**Found by** a model testing the operator's tools.

**How it showed.** Under `launch`, a drained rank's program took 38 s to reach `open` on its spare. The others had finished, the store closed after 30 s, and the job failed.

**Cause.** The supervisor's word that it will restart a rank ([bug 145](145-lost-last-worker-is-success.md)) went the way of a message from that rank, and those are ignored once a process is gone, as a drained one is.

**Fix.** The launcher's word counts for a drained rank. The drained process's own messages still do not.

**Cost.** That of bug 145.
