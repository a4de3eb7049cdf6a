# The repeat of a failed put joined a faster writer's second save of the step

Rank: 1. Status: fixed. Tests: `recipes.SecondSave.NeverGetsTheRepeatOfAPutOfTheFirst`, `recipes.SecondSave.LacksAnUnchangedPartWhoseFailedPutWasNotRepeated`.

**Found by** reading, during the fix of [bug 2333](2333-two-saves-of-a-step-are-mixed.md).

**How it showed.** A slow writer's put made a step whole, and ended `Unknown`. A fast writer began the second save. The slow one repeated its put, as the manual allows, and
the step then had the fast writer's second state with the slow one's first.

**Cause.** The same bytes counted for a second save if any writer had begun one.

**Fix.** They count for it only if the repeating thread has itself put a part of it, or its handle has put that part of another step.

**Cost.** A writer that ignores the error, and whose next put is an unchanged part of a second save, makes the very calls of a repeat. It is taken for one, so the second save lacks that part, and readers keep the first.
No store can serve both. Counting the put mixes the saves of a writer that follows the manual, and an error would only be answered by the same put again.
