# Without `resume`, a start after a `Conflict` could mix a model's first step

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model fixing checkpoints, in 1 of 100,000 random orders of three lives that follow the manual's recipe. It then showed on real processes.

**Cause.** The record notes the looks and the last first put of a life that was replaced before it saved a step. A put of the second life was refused, and only then was the first life's last writer replaced.
That moved the noted put back, while the noted looks still held the refused handle's. So the second life seemed to lack no handle, and the third life's put completed its step.

**Fix.** The noted put never goes back.

**Cost.** In 100,000 such orders the newest life was refused in 31,164, where it had been in 31,132.

Where the newest life of each order then started again, 22 of 600,000 orders mixed a step before, and 4 do now. In those 4 the writers poll, and go back with no `get` ([bug 191](191-rollback-with-halo-mixes.md)).
