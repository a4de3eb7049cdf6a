# `finish` was true twice if two threads finished one claim

Rank: 1. Status: fixed. Tests: `cases.coordination.finish_is_true_twice`, `recipes.TaskLedger.ASecondFinishOfAClaimIsFalseAndChangesNothing`.

**Found** by a model testing the clients, in 188 of 200 tasks. e3f1ec6 has it too. A copy of a claim in C, C++ or Fortran did the same, and a second result of over 64 bytes replaced the first.

**Cause.** A call took a slot that its claim had finished for its own win, as the repeat of a failed call must. Only the caller's claim was marked as used, and only afterwards.

**Fix.** A handle runs the calls of one claim in turn. One wins if its own write took effect, or if it repeats a call that had tried to write and ended in an error.
A result that is stored apart is put only after a read has shown the task to be unfinished.

**Not chosen.** A conditional put of the result would save that read, but needs it after each conflict anyway. A new ID for each call leaves a failed call's result without an owner.

**Test.** Both fail before the fix.

**Cost.** One more get for a result of over 64 bytes. This fix caused [bug 696](696-finish-repeated-on-new-handle.md).
