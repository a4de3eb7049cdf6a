# In a small job, a lost node that returned shut its spare's rank out

Rank: 2. Status: fixed. Tests: `cases.launching.returning_node_beats_spare_of_small_job`.

**Found by** reading the code, and then reproduced.

**How it showed.** One of three nodes was cut off, and came back while the spare's program was loading. That was refused as a duplicate, and the job failed.

**Cause.** The old ranks were ended only if every range served without them. A range may be unable to serve and still have all its data on a holder that is up.

**Fix.** They are ended if every range has such a holder.

**Cost.** [Bug 478](478-returning-node-is-ended-though-needed.md). A node that may hold a last copy is still let back, until [nothing needs it](150-returning-node-beats-spare.md).
