# Ranks that took a member over while no rank was down mixed two lives

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the inferred rule of checkpoints](../checkpoint-lives.md) on real processes.

**Cause.** Silent tickets of ranks were ignored while the view had not changed.

**Fix.** They count like those of guests, unless the writers went from their looks to the same barrier of the store. The put that would complete the step is refused too,
so that the model is told ([bug 680](680-last-step-dropped-in-silence.md)).

**Cost.** Bug 196 now also hits ranks that wait at another kind of barrier. A model testing the clients had found that the exception failed them anyway,
after any rank's `close` and in a second start.
