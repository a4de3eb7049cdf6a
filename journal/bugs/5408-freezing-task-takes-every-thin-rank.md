# A task that froze its owner took one thin rank after another

Rank: 2. Status: fixed. Tests: `cases.thin.freezing_task_takes_every_thin_rank`.

**Found by** a model testing thin ranks.

**How it showed.** A new thin rank took the task every 3 s, until none was left.

**Cause.** `Takeovers::weigh` let any taker that stores nothing go ahead, before it counted the silent owners.

**Fix.** A thin rank skips only the questions about copies. It has the growing wait, and the wait for ranks of other domains.

**Test.** The case passes with the fix.
