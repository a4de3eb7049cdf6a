# When its rank left, a guest got `Closed` from a healthy job

Rank: 1. Status: fixed. Tests: `cases.guests.guest_closed_when_gateway_leaves`, `cases.guests.guest_closed_when_its_rank_leaves`, `cases.guests.guest_unknown_when_rank_leaves`.

**Found** by three models, testing clients, histories and snapshots. A kill of the same rank did no harm.

**Cause.** A rank that stops gives up all its calls, reads as `Closed` and writes as `Unknown`. The gateway sent those on, unless the rank had been replaced.

**Fix.** Once a rank has stopped while the job runs on, its gateway drops guests unanswered. They then take the path that they take after a crash. This covers
leaving, draining and an internal error.

**Test.** All three cases fail on e3f1ec6 and pass now.
