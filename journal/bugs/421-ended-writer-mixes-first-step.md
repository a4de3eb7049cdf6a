# Without `resume`, a first step that is put in another order mixes though the old writer has ended

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes. e3f1ec6 has it too.

**Cause.** The fix of [bug 189](189-first-step-in-another-order.md) asks the writer's gateway whether it was killed. A gateway that was silent or had left could not say, and its guest counted as alive.

**Fix.** One that looked after a guest's put joins that guest only if its gateway says that it lives. A suspended gateway is asked too.

**Cost.** Guests with no barrier lose their first step, and one gets `Conflict`, if such a gateway is silent just then. The put waits up to 2 s for it. Guests with a barrier are never asked about.

**Left open at b9d89b05** if the old writer closed its store. No rule can tell these apart:

| Calls | A healthy model of two guests | A model of one guest, started twice |
|---|---|---|
| `a`: `latest`, put part 0, `close` | `a` has done its share | `a` was told to stop between two puts |
| `b`: `latest`, put part 1 | `b` began late. The step must be whole | `b` begins with the other part. The step must not be whole |

e3f1ec6's manual allows the first, which has no fault and no restart, so it is kept (`recipes.SavedModel.AGuestThatClosedAfterItsPutHasNotDied`). In the second, the step is mended when `b` puts part 0. `resume` is safe.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
