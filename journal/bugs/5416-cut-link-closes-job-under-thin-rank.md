# After one cut link, a job closed under a healthy thin rank

Rank: 2. Status: fixed. Tests: `cases.thin.cut_link_closes_job_under_thin_rank`.

**Found by** a model testing faults of the network.

**How it showed.** The job suspended a node's storers for good. Its idle thin rank stayed with them, and counted as silent. The others closed after 30 s, and its put then ended `Closed`.

**Cause.** A suspended storer cannot vouch for its thin ranks, and sent them on only to a mate that was up.

**Fix.** With no such mate it sends them to storers of other nodes. They come back with their own node's.

**Test.** The case passes with the fix.

**Rejected.** Having the last call before `close` ask suspended storers about their thin ranks would have mended only `close`. Barriers would still have left them out.
