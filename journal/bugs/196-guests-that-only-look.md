# A model in which all call `latest` and only some put can never save a step

Rank: 2. Status: fixed. Tests: `cases.checkpoints.named_life_of_io_processes`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the inferred rule of checkpoints](../checkpoint-lives.md) on real processes.

**Cause.** The processes that do not write leave silent tickets around those of the writers. Those are exactly the calls of
[bug 81](081-paused-first-cycle-joins-successor.md) and [bug 192](192-calm-ranks-mix-two-lives.md), whose fixes brought this.

**Fix.** Such a model works if it starts with `resume`, if those processes open with `keep=0`, or if its writers are ranks that wait at the store's barrier.

**Left open at b9d89b05** otherwise, as a mixed step is worse than an error ([why](../checkpoint-lives.md#what-no-rule-can-do)). The put that would complete the step gets a `Conflict` whose message names the cures
([bug 680](680-last-step-dropped-in-silence.md)).

| Calls | No restart | A restart |
|---|---|---|
| `g0`, `g1` look | Two of four processes | The first life. It passes its barrier, and hangs |
| `g2`, `g3` look | The other two | The second life |
| `g1` puts part 0, and `g3` part 1 | The step must be whole | `g1` has woken, and `g2` is slow. The step must not be whole |

Later steps tell nothing, as `g2` may stay slow for as long as `g1` and `g3` go on.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
