# Without `resume`, a part from before a rollback completed a step while its writer was putting it again

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 687](687-failed-put-drops-saved-part.md), which caused it.

**Cause.** A writer that looks and puts its only unfinished part again counts as polling, because the old part goes. That fix kept the old part until the new one was stored, and another writer completed the step with it.

**Fix.** A part whose writer has called `latest` since is dropped before the new one is stored, as it was before.

**Cost.** If that put fails, the step lacks the part until it is repeated. If the other writer puts first, the step still mixes ([bug 191](191-rollback-with-halo-mixes.md)).
