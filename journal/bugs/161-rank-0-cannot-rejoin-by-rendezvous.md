# With a rendezvous, rank 0 could not rejoin once all other ranks had restarted

Rank: 2. Status: fixed. Tests: `cases.startup.rank_0_cannot_rejoin_by_rendezvous`.

**Found by** a model checking records of calls.

**How it showed.** Rank 0's restart took the job for dead, and waited for the ranks of a new one. No spare could join either, as they ask
rank 0.

**Cause.** Only a rank that runs on a host keeps that host's record, so rank 0's listed only dead ports.

**Fix.** While rank 0 is down, the first rank that is up calls the rendezvous once a second, and says where the job is
(`rank/rendezvous_caller`). Rank 0 then needs no record at all. The case failed before and passes now.
