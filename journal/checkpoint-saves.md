# Which save a put belongs to, and what it may say

## Two saves of one step

Two programs make the same calls: part 0 twice, and then each other part. In one, a writer corrects its part. In the other, all save the step twice, and one is faster.
Serving the first mixed the second's saves ([bug 2333](bugs/2333-two-saves-of-a-step-are-mixed.md)). Serving the second without a wait gave the first an old value after an OK ([bug 190](bugs/190-second-put-of-a-part-is-lost.md)).

| Rule | Fault |
|---|---|
| A second put replaces the part, as up to 3d83c52e | Mixed steps, in 3 of 3 runs |
| It goes to a second save at once | Bug 190 |
| A resume completes the second save with the parts that were put twice | A crash before the corrector's last put resumes from a mix |
| A resume discards a step that is in such doubt | With `keep=1` the only step is lost |
| It waits a while, and then replaces the part | Writers that lag by longer mix as before |
| The caller numbers its saves | Every put changes, and old programs still mix |
| **It waits until the first save is whole, or fails** | A writer that corrects its part gets `Unavailable` |

The first two were in releases, the last is built, and the others were weighed by reading. The last one's fault is an error that names its cause. A first put makes no more calls than before.

In `pauses_mix_two_saves_of_a_step`, 3d83c52e gave 2,436 mixed reads among 1,096 steps (one run, with `latest` in place of `steps`). With the wait there were none among 1,646.

The prototype of the wait had two gaps:

- It knew only the parts stored under a save's own key. A part that had replaced a failed put could be replaced again. One function now says whether a save has a part.
- The wait makes the second save begin the moment the first is whole. So the repeat of the put that made it whole usually finds a second save, and was taken for a part of it ([bug 3682](bugs/3682-repeat-joins-second-save.md)).
  Asking whether the same handle began that save is not enough, as threads and background puts share a handle. So it asks for the same thread.

A put that follows a failed one still replaces it. Counting the failed put, if it had reached the tally, would delete `store_again`. But a repeat with a fresh time stamp in its bytes would then begin a second save or not, by chance.

## What a put says when its life ends

A put took "my save is not in the record" for "my save was never whole" ([bug 3681](bugs/3681-saved-put-ends-conflict.md)). A successor may have resumed from it, and pushed it out.

| Evidence | Answer |
|---|---|
| This put made the save whole, or saw it whole | OK |
| The record lists it as dropped or given up before it was whole | `Conflict` |
| This handle writes all parts, and none of its puts made the save whole | `Conflict` |
| None: a fellow may have made it whole, or more than 8 saves were given up since | `Unknown` |

The third row first held only for steps of one part. `erasure_leaves_step_without_parts` then failed, as a lone writer of four parts got `Unknown` when its record was erased.

Absence from the list of given-up saves is no proof that it was whole, as the list is bounded, and a reset or an erase takes it. A list of ended whole saves would be bounded too, and change the format.

The repeat of an `Unknown` put cannot be `Unknown` for ever, or a writer that follows the manual would never resume. It is OK with evidence, and otherwise `Conflict`, with a message that the step may have been saved first.
A background put is one put to its program, so it reports `Unknown` there.

## Second reading

`AnUnchangedPartOfASecondSaveIsNoRepeatOfAFailedPut` had demanded that a put count for a second save which another writer began. A model compared that half with bug 3682's test: the calls and bytes are the same, and the demands opposite.
The old rule also served that program only if the other writer came first. So the change stands. But the dropped half had left no test. One now shows that readers keep a whole first save, that a faster writer's third put is `Unavailable`,
and that one more put completes the second save. The manual now says to repeat a failed put before saving its step again.

A loop that saves all parts again after one put has failed also worked at 3d83c52e. By reading, it now waits at its first part, and ends `Unavailable`. Taking equal bytes for a repeat would serve it,
but would drop an unchanged part of a faster writer's second save after an OK. So the manual says to repeat only the failed put.
