# After a requeue, a named stage in a loop began its next turn from its last turn's snapshot

Rank: 1. Status: fixed. Tests: `cases.series.requeue_in_stages_tail_gives_stale_turn`, `cases.series.stage_in_doubt_picks_a_snapshot`, `cases.series.requeued_ensemble_stage_loses_its_work`.

**Found by** a model that tried to break the fix of [bug 835](835-rerun-stage-buries-interrupted-one.md), which caused it.

**How it showed.** The first day's forecast had closed its store and written its result when the job was requeued. The script skipped that day. The second day's forecast passed over the second day's load, ran on the first day's data, and the job exited with 0.

**Cause.** A stage counted as interrupted until `launch` had returned, while the script goes by what the ranks have written. The requeue of [bug 836](836-lost-batch-node-drops-later-stages.md) never noted a success at all.

**Fix.** That requeue notes it. And where the stage's own snapshot and a newer one part, it goes on with its own only if its command is the same and its program had not closed the store. An ensemble's servers do not count as its program. Otherwise `launch` fails, and names both.

**Wrong guesses.** Neither sign will do alone. `serve`, and programs with a handler, close at the requeue's SIGTERM. A name is there so that a stage's arguments may change from run to run, and a loop may pass its day in a variable.

At first both signs together were taken for a new turn. A model that tried to break that showed an ensemble with a changing argument, which has both after any requeue, and so lost its work in silence.

**Cost.** Such a job fails where it used to pick one, the loop above too. Both snapshots stay. A loop is still misread if its command never changes, and its script takes a turn for done before that store has closed.
