# `finish` told a task's only claim that it had lost

Rank: 1. Status: fixed. Tests: `cases.coordination.finish_true_for_nobody`, `recipes.TaskLedger.TheRepeatOfAFinishLearnsWhatTheFirstTryDidAfterRetiring`.

**Found by** a model testing the ensemble calls.

**How it showed.** A finish ended `Unknown` and took effect. The ledger was retired, and the repeat gave false.

**Cause.** The repeat settled the write, threw the answer away, and judged by a page that was gone.

**Fix.** The ledger keeps the write's ticket with the claim, and the repeat answers from its settle (`WriteFate`). A checkpoint's put and an array's
commit keep what they did too. The unit test fails on the old code.

**Cost, limits and options.** Nothing in a calm run.
