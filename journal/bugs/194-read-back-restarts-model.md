# A writer that called `latest` gave the others `Conflict`

Rank: 2. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the inferred rule of checkpoints](../checkpoint-lives.md) on real processes.

**Cause.** A writer's own marked parts counted as a sign of a restart, and so did the ticket of any monitor.

**Fix.** A writer that goes on beyond a step that was not whole has polled. A process that has freed its handle is no successor until it opens another.
A model that starts with `resume` is never disturbed.

**Left open at b9d89b05** without `resume`: a monitor that keeps a handle with which it could put makes the calls of a successor ([why](../checkpoint-lives.md#what-no-rule-can-do)). Since the fix of bug 191 that
also holds if the writer reads nothing back. The `Conflict` names the cures.

| Calls | No restart | A restart |
|---|---|---|
| `s` and `a` save step 1 | | `a` then hangs |
| `b` looks, and keeps its handle | `b` is a monitor | `b` replaces `a`, and will read after the barrier |
| `s` looks | It logs the step | It resumes from memory |
| `a` and `s` put step 2 | The step must be whole | `a` has woken. The step must not be whole |

Asking that `b` has read would mend the first, and mix the second, which `recipes.CheckpointLives.LivesNeverMixWhateverTheyRead` plays.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
