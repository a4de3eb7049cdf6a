# One restart's processes resumed from different steps, and `member.f90` ended with a wrong result

Rank: 1. Status: fixed. Tests: `cases.checkpoints.shipped_member_resumes_apart`, `cases.checkpoints.members_resume_from_different_steps`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model following up leads.

**How it showed.** An old writer woke and completed a step between two new processes' calls of `latest`. They went on one cycle apart, and saved that.

**Cause.** `latest` fences nobody, and nothing compared what the handles of one life had resumed from.

**Fix.** `resume` ends the old life and fixes the step in one write, and `member.f90` uses it. Without it, a step does not become whole if one of its writers is dead
and another process has looked; this now covers guests. If two writers resumed from different saves all the same, they get `Conflict` before any step is whole.
They stay listed as writers: when the life was ended instead, its slow starters joined an empty record, and the next life filled their gaps.
`checkpoints_under_fire` showed that mix in 2 of 6 runs.

**Left open at b9d89b05** without `resume`: while all old writers live, `latest` can give different steps ([why](../checkpoint-lives.md#what-no-rule-can-do)). Nothing is mixed.

| Calls | No restart | A restart |
|---|---|---|
| `b0` calls `latest`, and gets 1 | `b0` is a monitor | `b0` is the first process of a new life |
| The writers, which all live, complete step 2 | Their puts must succeed | They were taken for hung |
| `b1` calls `latest` | `b1` reads the result, and must get 2 | `b1` is `b0`'s fellow, and must get 1 |

The calls are the same, so no rule serves both. Refusing the writers' puts, or giving `b1` step 1, would break a model that has no fault.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
