# A restart by the manual's recipe ended `Conflict` if the killed writer had called `latest` before its last put

Rank: 2. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 680](680-last-step-dropped-in-silence.md), which caused it.

**Cause.** A look without a ticket has the same moment as the puts since the last ticket. The rule took such a put for a later one, unless its writer had looked again, which a dead one has not.

**Fix.** That clause is deleted. Only a put that is known to follow the look counts.

**Cost.** If such a put did follow, its part is discarded as before bug 680's fix, and only its writer's next put is told.
