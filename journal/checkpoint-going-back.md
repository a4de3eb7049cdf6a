# How a model goes back past a bad checkpoint

## The problem

A resume gives the highest whole step. A model that found NaN in step 3 could read step 1 and save a new step 2, but its next start got step 3 again
([bug 3680](bugs/3680-model-resumes-from-its-bad-step.md)). No call listed the steps, and none discarded one.

## Options

Only the last two were built. The others were rejected by reasoning, so there are no figures.

| Option | Fault |
|---|---|
| A put of a lower step discards the higher ones | A typing error, or a late duplicate as in Tidewater, destroys acknowledged steps |
| A resume gives the step that was saved last | The same late duplicate sends the model back. Threads may also finish steps out of order |
| A call `discard(step)` | A writer of the old life can make a later step whole just after it, and a kill between it and the resume leaves a half-done state |
| `at_most` in the resume; a put below the resumed step is refused | Built first. A running model that went back by a put got no error, and was later resumed from its bad step |
| **That, and no put may begin a save below the highest whole step** | Programs that went back by a put, or saved an older step again, must change |

The write that begins a life already drops unfinished saves and fences old writers. It now drops the higher steps too, so a kill leaves all of them or none.
It needs no more room, so it works in a full store. Whoever comes next erases the keys.

If no step is at or below `at_most`, all go and the model starts afresh. An error there would leave a model whose only step is bad no way back, and
the repeat of a resume must give what its first try gave.

## Processes that disagree

Often one process alone sees the NaN.

| Form | Rule | Why |
|---|---|---|
| A group or MPI | The lowest `at_most` counts | It travels in the exchange that was there |
| All ranks | The lowest counts | A rank that must go further begins another life, which the waiting ranks join at their next check, within 5 s |
| A numbered life | The first call decides. A later one that would have to discard is refused | Earlier callers have been given their step, and nothing makes them wait |

A late process of a numbered life may find higher steps that this very life has saved, and must be let in. A caller that reuses an old life's number to go back finds the same, and must be refused.
Storing `at_most` would tell them apart, but would change every record's format. So a life that began with `at_most` has a `Kind` of its own, and all other records stay as they were, byte for byte.
A release up to 3d83c52e cannot read a record whose present life is of that kind.

## Wrong guesses

**That the rule for all ranks was done once the lowest counted.** A rank that is paused in `resume_all` is left out, and on waking begins the next life by itself. With `at_most` it
discarded what the others had saved since going back. With `keep=2` that could be every step. The first mend set a flag once the rank had joined a life. That missed a rank that is cut off
between its write and the answer, or while it erases keys. Now the call notes, at its first look, the lives whose steps it may discard, and keeps that for its repeats. A higher step of any other life makes it `Conflict`.

**That this was then done.** The first look may itself come after the pause ([bug 5400](bugs/5400-paused-rank-discards-later-steps.md)). The call now asks the barriers' attendance which lives it has missed.
A waiting rank also answered from the record as it was before its wait ([bug 5401](bugs/5401-survivors-resume-from-discarded-step.md)).

**That a model of one part, which need not resume, resumes from the step that is newest at its first put.** `CheckpointLives.TwoLivesNeverMix` failed at once: a successor asks `latest`, the old
writer saves two more steps, and the successor's put was refused though it had followed the manual. It resumes from the step that `latest` gave it.

## The check

`recipes.GoingBack` puts a kill, a failure or a pause at each plain call. `kill_while_going_back_leaves_bad_step` kills real guests and ranks.

## Second reading

| What a model tried | Result |
|---|---|
| `going_back_under_faults_leaves_bad_step`: numbered lives, members and groups, while the old life saves and processes are killed or paused | No fault in 2 runs of 18 rounds |
| `sim ensemble`, whose models now also go back, as guests or as all ranks | No fault in 600 simulated seeds, with 2,040 resumes that gave `at_most` |
| Both, with a resume that discards only the next step | Both fail |
| Going back in a handle that has five background puts of bad steps under way | No bad step in 60 tries |
| One of four running ranks goes back, and the others learn of it by `Conflict` | All got the same step, 11 times of 11 |
| Values of other types | `True` was taken for step 1 ([bug 3781](bugs/3781-false-as-at-most-discards-all.md)) |

Two things were weighed and left:

- An `at_most` below every kept step discards all. Each of those is a step that the caller has rejected, also if an old writer has pushed the chosen one out since `steps()`.
- A start that reuses the number of a life that went back passes for a late process of it. Its resume is OK and discards nothing, but its puts of that life's parts are `Conflict`. The header had promised `InvalidArgument`, and is corrected.
