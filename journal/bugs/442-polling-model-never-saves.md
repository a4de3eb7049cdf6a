# After one kill, a model whose writer called `latest` could never save again

Rank: 2. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the clients, in a model without `resume`. e3f1ec6 does not have it.

**Cause.** A replaced writer that had looked again may have been of the next life, which puts that life's first step in doubt. The start that was refused for it left another such writer, and so on for ever.

**Fix.** If a doubted writer's next put goes on beyond that step, it had only polled. That is noted, and this doubt is then not raised until a step is whole. Since [bug 680](680-last-step-dropped-in-silence.md) it is also
noted when the put that would complete the first step is refused, as no next put need follow then.

**Cost.** One start may still end `Conflict`. If a model whose writers poll then restarts twice more with no whole step, and a survivor keeps its handle, that step can mix. Those are the calls of this bug.

**What failed.** Believing any replaced writer that goes on. One of an older life then ended the doubt, and `recipes.CheckpointLives` found mixed steps.
