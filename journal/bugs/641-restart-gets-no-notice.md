# A restart that was cut off just after its `open` never heard of the job's end

Rank: 2. Status: fixed. Tests: `cases.leaving.restarted_rank_gets_no_notice_of_end`.

**Found by** a model that tried to break the fix of [bug 49](049-cut-off-rank-misses-end.md).

**Cause.** The ranks that would leave it a notice connect within a second, and `open` waited for that only at a launch.

**Fix.** Every `open` waits for it, for up to 2 s.

**Cost.** With a rendezvous on several hosts, a restart's `open` takes up to about a second longer. The rank serves meanwhile.
