# The fix of bug 20 refused the puts of a program that submits for seconds and then collects

Rank: 2. Status: fixed. Tests: `cases.calls.queue_refuses_calls_in_calm_job`.

**Found** by a model trying to break the fix of [bug 20](020-queue-result-late.md). It was a regression, and never released.

**Cause.** A submit whose 0.1 s ran out had a call refused. With an error in the queue, the oldest success then bounded every later submit, so all failed at
once.

**Fix.** An error counts from its own submit, as before. Successes count only for a caller that goes by turns: one that has collected since, or is at its second
submit.

**Test.** The tester's case showed it in 3 of 3 runs before, and passes now.
