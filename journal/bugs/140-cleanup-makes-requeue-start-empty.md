# After an earlier job's snapshot was removed, a requeue ignored the job's own

Rank: 1. Status: fixed. Tests: `cases.series.cleanup_makes_requeue_start_empty`.

**Found by** a model testing the operator's tools.

**How it showed.** The job's first snapshot got the removed one's name, and the requeued run started empty.

**Cause.** `launch` told the job's snapshots from older ones by the name of the newest at its start.

**Fix.** A requeue goes by each snapshot's `origin` (bug 55).

**Cost.** None is known.
