# A restart of guests in a model's first step can mix that step, if it puts its parts in another order

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** the check of every order, while fixing [bug 83](083-guest-restart-is-missed.md).

**How it showed.** A guest puts part 0 of two and is killed. Its successor calls `latest`, gets nothing, and puts part 1 first. The step is whole.

**Cause.** Those are also the calls of a slow starter, and the job did not know when a guest dies.

**Fix.** A guest's part names its gateway, which is asked whether it still has that guest. A dead writer is not joined by one that looked after its put.
A model that starts with `resume` never mixes.

**Left open at b9d89b05** without `resume`, if the old writer lives: the calls are those of a healthy model ([why](../checkpoint-lives.md#what-no-rule-can-do)). The step is mended when the successor puts part 0.

| Calls | A healthy model of two guests | A model of one guest, started twice |
|---|---|---|
| `a`: `latest`, put part 0 | `a` computes, or is paused | `a` then hangs, or is paused |
| `b`: `latest`, put part 1 | `b` began late. The step must be whole | `b` begins with the other part. The step must not be whole |

No rule can tell these apart, not even one that sees the pause, which both may have. e3f1ec6's manual allows the first.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
