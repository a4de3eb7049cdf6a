# After a requeue, a stage lost its own snapshots if an earlier stage of the same series ran again

Rank: 1. Status: fixed. Tests: `cases.series.rerun_stage_buries_interrupted_one`.

**Found by** a model testing the operator's tools.

**How it showed.** A short first stage was not skipped after the requeue. It resumed from its own snapshot and saved the series' newest. The second stage, whose `HOLDFAST_RESTORE` named the series, got that one and began its work again.

**Cause.** Such a stage took any stage's newest snapshot.

**Fix.** If the stage was interrupted, and has saved since it last began new work, it takes only that snapshot or one that descends from it. The first fix did so too often, which was [bug 839](839-next-turn-gets-last-turns-data.md).

**Wrong guesses.** Always preferring the stage's own snapshot would drop what an earlier stage, run again on top of it, has stored. It would also give a named stage in a script's loop the data of its previous turn, so a stage counts its tries since it last ended.

**Test.** The case fails before the fix. It waits for the first run's line before it requeues the job, as `launch` copies output every 0.1 s and had once been killed first.

**Cost.** The interrupted stage does not see what the earlier one stored in its second run, unless that began from the interrupted stage's data.
