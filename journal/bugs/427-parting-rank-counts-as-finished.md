# Draining the last rank at work closed the job at once, if that rank was writing

Rank: 1. Status: fixed. Tests: `cases.leaving.busy_drained_rank_closes_job`.

**Found by** the case of bug 32, which failed once in a run of all tests, as "could not be set up". A rank that writes with no pause showed it in every run.
It came with the fix of bug 296, and was never released.

**Cause.** That fix ends a drained rank's new writes `Closed` a moment before the rank is put out. Its program then left or closed, while it could still tell the council that it had finished.
The job no longer waited for its restart.

**Fix.** From its first `Closed` on, a drained rank's end no longer counts as finishing.

**Cost.** A rank that really finishes in that moment is waited for 30 s, as it is a moment later.
