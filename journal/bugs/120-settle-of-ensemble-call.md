# `settle` reported success for a `finish` or a checkpoint's `put` that had not happened

Rank: 1. Status: fixed. Tests: `cases.coordination.settle_confirms_unfinished_ensemble_call`.

**Found** by a model testing the clients. The program followed the table of errors after a pause of 1 s.

**Cause.** An ensemble call that ended `Unknown` carried the ticket of one of its inner writes.

**Fix.** It carries none, and `settle` refuses that with the advice to repeat the call. Answering "cancelled" would also make a program repeat it, but would be
false, as the call may have taken effect.

**Test.** The case fails on e3f1ec6. It now repeats the call when `settle` refuses.
