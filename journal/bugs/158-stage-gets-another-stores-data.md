# After a requeue, a script's second store started from the first one's snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.requeue_gives_stage_another_stores_data`.

**Found by** a model that tried to break the first snapshot fixes.

**How it showed.** Two `launch` lines had a series each. After a requeue the second found the first one's keys, and saved them as its own.

**Cause.** The fix for bug 55 kept one list of series for the whole batch job, and fell back on any of them.

**Fix.** Each `launch` of a script has its own list, named by its command and, among equal commands, its order (`tools/batch/earlier_runs`). Order alone fails for a script that skips the stages that it has finished.
Stages that share one series still each resume from its newest snapshot, as they did before.

**Cost.** None is known.
