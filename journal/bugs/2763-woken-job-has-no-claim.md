# A job that keeps its series after a pause has no claim, so the next newcomer takes it

Rank: 1. Status: fixed. Tests: `cases.series.woken_job_has_no_claim`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** A second job opened during the pause, and was killed before it saved. The first woke, and was SAFE. A third then opened at once, and the first could no longer save, in 3 of 3 runs and 0 of 3 controls. The promise: while one store saves in a directory, another fails in `open`.

**Cause.** `Tenancy::keep` removes the claim of the paused store. That store may save again once its successor is proved dead (`is_void`), but never made its claim again.

**Fix.** A running store [makes its claim again](../claims-are-kept-up.md) whenever that is missing, unless it has lost the right to save. After a pause it does so at once. The case fails before and passes after.

**Cost.** The saving rank reads two small files a second.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). One that has lost it saves in a folder of its own.
