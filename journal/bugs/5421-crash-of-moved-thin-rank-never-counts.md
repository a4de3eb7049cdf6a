# The crash of a thin rank whose storer was on another host never counted

Rank: 2. Status: fixed. Tests: `cases.thin.crash_of_moved_thin_rank_never_counts`.

**Found by** a model testing thin ranks.

**How it showed.** A node's storers had left. One bad task killed all five of its thin ranks, and was never set aside.

**Cause.** Only a storer on the same host could prove an exit. Any other reported a silence, and that fails no task.

**Fix.** If the connection ended as by an exit, and the rank has reached no storer within 3 s, it is taken for dead. It may still come back.

**Test.** The case passes with the fix.

**Rejected.** Reporting it at once would let a firewall's reset close the job under a rank that is about to move. So such a rank is down only after 3 s.
