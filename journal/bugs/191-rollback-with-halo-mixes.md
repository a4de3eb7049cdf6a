# Survivors that went back through their old handles made a mixed step whole

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the inferred rule of checkpoints](../checkpoint-lives.md) on real processes.

**Cause.** A writer that called `latest` and then read another's part, or none, was taken to have polled.

**Fix.** Whatever it reads, its next step is refused if another process could be a successor. It has resumed if it reads some parts
while a step is unfinished, or puts that step after a later barrier of the store. A model that starts with `resume` never mixes.

**Cost.** Such a survivor gets one `Conflict`; the second case now allows that, where it demanded success. See also bug 194.

**Left open at b9d89b05** without `resume`: if no process is replaced and none reads, the calls are those of writers that poll ([why](../checkpoint-lives.md#what-no-rule-can-do)).

| Calls | Writers that poll | A rollback to memory |
|---|---|---|
| `a` and `b` save step 1. `b` puts its part of step 2 | | |
| Both call `latest`, and read nothing | They log the step | They go back to their copies of step 1 |
| `a` puts its part of step 2 | The step must be whole, as `b` will not put it again | The step must not be whole |

No rule can tell these apart. A `Conflict` for `a` would be safe, but a model whose writers poll could then never save.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
