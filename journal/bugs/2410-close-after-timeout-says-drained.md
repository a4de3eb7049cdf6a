# The close after a timed-out one says that the rank was drained or replaced

Rank: 3. Status: fixed. Tests: `cases.leaving.close_after_timeout_says_drained`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** It ended `Closed` with that message in 2 of 2 runs. It succeeded in 2 of 2 without snapshots, and in 2 of 2 at 1a94ae0c.

**Cause.** Since 89c81aea, `Session::close` asks only whether the job has ended, and not whether the rank was replaced. If `Closed` is meant, the message and the manual are wrong.

**Fix.** `close` asks again whether the rank was replaced.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** As at 1a94ae0c, the second close's success means that the rank has left, not that the job has saved.
