# Without `resume` or a barrier, a late starter discarded its fellows' parts and succeeded

Rank: 1. Status: fixed. Tests: `cases.promises.checkpoints_under_fire`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model fixing checkpoints, as a lead. With four runs at once on two cores, `checkpoints_under_fire` then failed in 15 of 40 runs (seeds from 81).

**Cause.** Its writers poll and have no barrier. A put that would complete a life's first step waits a second for a fellow that has looked, and may have gone back. If that one was slow, it was replaced, and the put succeeded.
The lead had blamed only what a start that saves nothing leaves behind. That is the rarer form.

**Fix.** The rule of [bug 680](680-last-step-dropped-in-silence.md), and where the writers are known to poll, the put that ends that wait is refused too. The same load then gave 0 of 40 failures.

| Simulated: a call in 8 stalls for up to | Failures in 600 schedules before | With bug 680's rule | Now |
|---|---|---|---|
| 0.4 s | 0 | 0 | 0 |
| 0.8 s | 49 | 48 | 5 |
| 1.5 s | 496 | 494 | 203 |

**Left open at b9d89b05.** A process that looked and never put, or a dead fellow, makes a late starter a restart. Those are the calls of a kill in a life's first step, where the put must succeed. So the scenario can still fail
if a process stalls for about a second before its first put. A barrier or `resume` avoids it.

| Calls | One life with no barrier | Two lives |
|---|---|---|
| Guest `k` calls `latest`, and is killed | It is of a start that put nothing | `k` and `a` are the first life |
| Guest `a` calls `latest`, and puts part 0 | | `a` then hangs |
| Guest `b` calls `latest`, and puts part 1 | `b` began late. The step must be whole, or the put must fail | `b` begins the second life, which has no barrier or no other process. The put must succeed, and the step must not be whole |

No answer serves both. e3f1ec6's manual calls the third guest's put a restart, so the second is kept.

**What failed.** Refusing that put in every model gave a `Conflict` to a true second restart (`cases.ensemble.two_restarts_mix_checkpoint`). Refusing it on any doubt about living writers that poll left 1 failure of the 49, but refused
new lives that follow the manual.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
