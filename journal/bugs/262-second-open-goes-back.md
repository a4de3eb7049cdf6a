# After a requeue, a program's second `open` went back to the old snapshot

Rank: 1. Status: fixed. Tests: `cases.series.second_open_after_requeue_goes_back`.

**Found by** a model testing the operator's tools.

**How it showed.** A program opened the store once for each phase, with the manual's settings. After a requeue its second phase lacked all that the first had stored and saved.

**Cause.** `launch` sets `HOLDFAST_RESTORE` to one snapshot for the whole run.

**Fix.** A later store that names nothing else takes the newest snapshot that this run's stores have saved in its series (`api/outset`). The variable keeps its value, as programs may read it.

**Cost.** None is known.
