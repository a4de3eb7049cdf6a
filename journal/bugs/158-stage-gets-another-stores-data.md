# After a requeue, a script's second store started from the first one's snapshot

Rank: 1. Status: fixed. Tests: `cases.series.requeue_gives_stage_another_stores_data`.

**Found by** a model that tried to break the first snapshot fixes.

**How it showed.** Two `launch` lines had a series each. After a requeue the second found the first one's keys, and saved them as its own.

**Cause.** The fix for bug 55 kept one list of series for the whole batch job, and fell back on any of them.

**Fix.** Each `launch` of a script has its own list (`tools/batch/earlier_runs`). [Bug 261](261-stage-is-mistaken-after-requeue.md) has how it finds that again.

**Cost.** None is known.
