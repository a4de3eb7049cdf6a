# Without `resume`, a last step is dropped with no error if two writers call `latest` and read their own parts while it is unfinished

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** the check of lives, once it demanded that a step is saved if all its puts succeed ([bug 680](680-last-step-dropped-in-silence.md)). It needs no fault.

**Cause.** `a` puts its part. `a` and `b` each call `latest` and read their own parts. `b` puts. These are the calls of a model that goes back to its checkpoint, so `a`'s part is discarded. Only `a`'s next put is told.

A model that tried to break that fix found that one reader is enough if a writer has been drained, or killed, which counts as a sign of a restart.

**Fix of that form.** The reader's put is refused if all the others have put the step, and one of them is a rank that works and has never looked again. Survivors that wait for each other never meet that.
Saving the step instead would mix it in a restart without a barrier, which makes the same calls. Such a restart now gets one `Conflict`. The silence remains if no such rank is known: all have looked at some time, or are guests.

**With two readers, no fix keeps both promises.** If the model went back, `b`'s put must succeed and the step must not be whole, as `a` will put again. If it did not, the put must fail or the step be whole. Refusing `b` would give a `Conflict` to
every rollback with an unfinished step, which is the recipe of the last release. The code was left as it is. Such a model gets `Conflict` if this happens in any step but its last. `resume`, or reading with `keep=0`, avoids it.

| Calls | No restart | A rollback |
|---|---|---|
| `a` puts its part of step 2 | | |
| `a` and `b` call `latest`, and read their own parts | They check step 1 | They go back to step 1 |
| `b` puts its part of step 2 | The step must be whole, or the put must fail | The put must succeed, and the step must not be whole |

With one reader it is the same. There `a` reads nothing and a third writer is dead. In the second history `a` has gone back to memory, or will go back, as the model has no barrier.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
