# A guest's wait ended up to 80 ms before its timeout

Rank: 1. Status: fixed. Tests: `cases.guests.guest_wait_ends_early`.

**Found** by a model testing guests under faults, three times, and reproduced by the model that fixed it. The wait said "not newer" while a put could still
have come in time.

**Cause.** After it moved to another rank, the guest asked for the rest of its timeout. A rank cuts a timeout of 1.92 to 2 s down to 1.92 s, to keep the bound
on plain calls.

**Fix.** The guest's own clock says when a long wait is over. If the answer comes sooner, it asks again for the rest. The ensemble calls keep their own
deadlines, so they did not have the mistake.

**Test.** The case kills the gateway under 40 waits of staggered lengths. Before the fix one ended 75 ms early.
