# A step is saved a second time, and all its puts are OK, but readers still get the first save

Rank: 1. Status: fixed. Tests: `cases.checkpoints.later_save_is_taken_for_a_repeat`, `recipes.SavedModel.AnUnchangedPartOfASecondSaveIsNoRepeatOfAFailedPut`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** The model's last put of step N ends `Unknown` while the ranks are paused. `latest()` then shows that the step is whole, so the model does not repeat it, and saves step N+1. Later it saves step N again, with a new part 0 and an unchanged part 1. The same handle has just begun that save with part 0, so the put of part 1 is no repeat.
Promise: checkpoints.h: "A step that is put again is replaced once it has all its parts again."
With --control the model repeats the failed put at once. Several models run side by side, as the pause must meet a put after it has stored its part. Needs NumPy.

**Cause** (read): `CheckpointWriter::finish_failed_put` (src/recipes/checkpoint_writer.cpp) keeps a failed put's hash for the rest of the life. It takes any put of that step and part with the same bytes for the repeat, even if the step has a newer, unfinished save, which so never gets the part.

**Fix.** Once the failed put's save is whole, the same bytes are a repeat only while the step has no newer save, and the handle has not put that part of another step. [identity-by-likeness](../identity-by-likeness.md) says why.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** A repeat that comes only after later steps begins a second save of its step.
