# All puts of a first step succeeded and it was not saved, if one writer called `latest` twice and another polled

Rank: 1. Status: fixed. Tests: `recipes.SavedModel.WritersMayCallLatestAtAnyTime`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the clients. It needs no fault, and e3f1ec6 does not have it.

**Cause.** A process's second look before its first put counted as a restart together with any writer that had looked since its put. That writer's parts were discarded, and it was not told.

**Fix.** Such a writer has gone back only if it has read its part, and the two have not met at the store's barrier. It is then replaced like any other, and so hears `Conflict`. Nothing discards parts alone any more.

**Cost.** A life's first step is now judged like the later ones: survivors that all go back with no `get` count as polling ([bug 191](191-rollback-with-halo-mixes.md)). Those are the calls of this bug.
