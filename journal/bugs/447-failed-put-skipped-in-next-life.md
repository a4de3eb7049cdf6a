# A put after `resume` could be skipped, as the repeat of one that had failed in the last life

Rank: 1. Status: fixed. Tests: `recipes.SavedModel.APutOfANewLifeIsNoRepeatOfOneThatFailedInTheLast`.

**Found by** reading, and shown only by that test.

**How it showed.** A put ended `Unknown`, and had made its step whole. The next life saved that step again, with the same bytes in that part. All puts succeeded, and the step kept its old parts.

**Fix.** A put is a repeat only within one life of its handle, and only if the shape is the same too.
