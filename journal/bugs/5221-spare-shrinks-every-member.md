# A host that was listed less often shrank every member

Rank: 3. Status: fixed. Tests: `cases.hosts.spare_shrinks_every_member`, `batch.HostOptions.GiveEachMemberTheProcessesOfItsOwnHosts`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** The working hosts were listed twice and the spare once. Each member got one process.

**Cause.** The count was the least of all hosts.

**Fix.** Each member has the count of its own hosts in the list, also on a spare. If those differ, the launch is refused. Under Slurm it stays the least, as a node has processors only for its own tasks.
