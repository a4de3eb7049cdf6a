# A paused job saves over its successor, if the series was rolled back

Rank: 1. Status: fixed. Tests: `cases.series.paused_job_saves_over_rolled_back_series`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** A job hangs, and the operator moves its newest snapshot aside and starts another. Both exit with 0, and the next run has the hung job's data, in 4 of 4 runs and 0 of 3 controls. The promise: a store that has lost its series can never save there.

**Cause.** `refuse_if_taken_over` sees a successor only in its claim, which goes with its first save, or in a snapshot above `newest_at_launch`. The successor draws a lower number again. So it would in a series that was emptied.

**Fix.** A store notes which launches had saved in its series when it began. It has a successor too if the newest snapshot is of any other.

**Cost.** Eight bytes in the view for each. Another job's snapshot that is copied in as the newest stops the saves until it is moved or renumbered.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). One that has lost it saves in a folder of its own.
