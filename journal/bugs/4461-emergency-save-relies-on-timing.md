# Without Slurm, the emergency save failed if a host or the script was late

Rank: 2. Status: fixed. Tests: `cases.hosts.seal_comes_before_the_hold`, `cases.hosts.first_host_ends_before_its_script_saves`, `cases.hosts.ranks_start_after_sigterm`.

**Found by** a model testing [the launcher for plain hosts](../launch-without-slurm.md#what-a-second-reading-found). It was in no release.

**How it showed.** PBS gave notice, but no snapshot was saved, and the next run was refused.

**Cause.** The seal followed a fixed wait, so ranks that were not yet held saw their writes fail, and aborted. And the first host's ranks ended 2 s after their own signal if the script had yet to ask for the save.

**Fix.** Tasks confirm their holds, and the first host waits for its script.

**The limit.** The seal waits 5 s at most in a job of up to 200 hosts, as PBS kills after 10 s by default. The events then name a rank that has not confirmed.
