# A guest stayed with a rank that was cut off from the job

Rank: 2. Status: fixed. Tests: `cases.guests.guest_stays_with_cut_off_rank`.

**Found** by a model testing the clients. The guest could reach every healthy rank, and its calls failed for as long as the cut lasted.

**Cause.** The gateway answered echoes, which was all that the guest asked of it.

**Fix.** An echo says whether the rank finds itself cut off. The guest then looks for another, and moves once one answers. It does not move for questions about
the job, as `recover` must stay with a lone survivor. A rule of "no success for 2 s" would have restarted slow transfers for ever.

**Test.** The case fails on e3f1ec6 and passes now.

[Bug 138](138-guest-of-cut-off-node.md) extends the fix to ranks that suspect nobody.
