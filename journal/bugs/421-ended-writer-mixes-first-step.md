# Without `resume`, a first step that is put in another order mixes though the old writer has ended

Rank: 1. Status: open. Tests: `cases.ensemble.ended_writer_mixes_first_step`.

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes. e3f1ec6 has it too.

**Cause.** The fix of [bug 189](189-first-step-in-another-order.md) asks the writer's gateway whether it was killed. A guest that has closed its store has no seat there, and a gateway that is silent
or has left cannot say. All three count as alive.

**Not tried.** Counting them as dead when a newcomer completes the step. A guest that puts its part and ends well is also how a program with no barrier saves, so that would cost such programs their step. `resume` is safe.
