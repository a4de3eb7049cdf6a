# Without `resume`, a survivor completed a hung writer's step if the successor was a standby that had polled

Rank: 1. Status: fixed. Tests: `recipes.CheckpointLives.StandbysThatHavePolledMayBeSuccessors`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes. e3f1ec6 has it too.

**Cause.** A handle takes tickets only for its first looks, so that a poller disturbs nobody. A standby that has polled resumes with no ticket, and nothing showed the new life.
A successor that freed the handle through which it had read was excused in the same way.

**Fix.** A `get` after a look with no ticket is noted in the record, once for each life. A writer that then looks and reads its own part has resumed.

**Cost.** If a writer reads its own part back after `latest`, and a monitor reads too without `keep=0`, the model gets `Conflict` each time, where it got at most two. Those are the calls of this bug.

**Left open at b9d89b05** if the model restarts twice with no whole step, or if the survivor reads no part or all. No rule can tell these apart:

| Calls | One restart, onto `a0` and `b1` | Two restarts, onto `a0`, `a1` and then `b0`, `b1` |
|---|---|---|
| All four have polled. `a0`, `a1` look and read | `a1` is a monitor | The first restart |
| `a0` puts part 0 | It did not wait for `b1` | `a0` and `a1` then hang |
| `b0`, `b1` look and read | `b0` is a monitor | The second restart |
| `b1` puts part 1 | The step must be whole | The step must not be whole |

The same holds if `a0` puts after all four looks, and the first model then has a barrier. A survivor that reads no part or all makes the calls of a writer that logs or plots, beside a monitor that reads.

**What failed.** Counting such a `get` against slow starters too left 5 of 4,000 random orders of three lives mixed. It would also let a monitor undo every restart of a model with no barrier, which is
[bug 93](093-monitor-makes-endless-restarts.md). `resume` is safe in all of these.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
