# With `--respawn`, a stage whose ranks failed once before `open` started from another stage's snapshot

Rank: 1. Status: fixed. Tests: `cases.series.stage_that_fails_before_open_loads_other_stage`.

**Found by** a model testing the operator's tools.

**How it showed.** Two stages had directories of their own, and shared a series. The second one's restarts logged `all ranks had died`, and found the first one's keys.

**Cause.** If all ranks are restarts and no job is on record, the record may have been lost. So `open` took any snapshot of the same batch job for its own.

**Fix.** `launch` and `run` mark a directory that has no record as unused, and rank 0 removes the mark when it opens a store. While it is there, no store has died, so restarts start as they are told.

**Cost.** One empty file until `open`. If it cannot be made or is removed, or under another launcher, `open` guesses as before.
