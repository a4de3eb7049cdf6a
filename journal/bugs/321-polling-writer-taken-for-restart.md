# A writer that called `latest` and then put a step again, or an earlier one, was taken for a restart

Rank: 2. Status: fixed. Tests: `cases.checkpoints.polling_writer_puts_a_part_again`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the clients. The last release does not have it.

**How it showed.** With no fault, the writer's unfinished parts were discarded, and its fellow's next put ended `Conflict`.

**Cause.** Going back to an unfinished step after `latest` always counted as a rollback.

**Fix.** It does not if the put replaces the only part that could be of an old life. A model that starts with `resume` is never disturbed.

**Left open at b9d89b05** without `resume`: a put of step 3, `latest` and a put of step 2 are exactly the calls of a rollback, after which the old part of step 3
would mix. So that part is discarded, and the fellow is told.

| Calls | No restart | A rollback |
|---|---|---|
| `a` and `b` save step 1. `a` puts step 3 | | |
| `a` looks | It logs the step | It goes back to step 1, and tells `b` by MPI |
| `a` puts step 2. `b` puts steps 2 and 3 | Step 3 must be whole | `a`'s part of step 3 is of the old life, so it must not |

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
