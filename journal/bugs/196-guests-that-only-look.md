# A model of guests in which all call `latest` and only some put can never save a step

Rank: 2. Status: open. Tests: `cases.ensemble.model_with_io_processes_never_saves`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and still does.

**Cause.** The guests that do not write leave silent tickets around those of the writers. Those are exactly the calls of [bug
81](081-paused-first-cycle-joins-successor.md), whose fix brought this.

**Fix.** None is possible from the order of calls alone ([why](../checkpoint-lives.md#what-no-rule-can-do)). The writers get a `Conflict` whose
message says to open with `keep=0` in processes that only read, and that works.

**Cost, limits and options.** The fix of bug 81 was kept, as a mixed step is worse than an error. A call that names a handle's parts would remove
both.
