# `progress` of a ledger that was retired beside its workers missed a finish

Rank: 1. Status: fixed. Tests: `cases.coordination.retire_forgets_a_finish`, `recipes.TaskLedger.AProcessThatFindsItRetiredErasesNoPageThatWasFinishedMeanwhile`.

**Found by** a model testing the clients. It needs no fault.

**Cause.** A process that read a new page and then found the seal erased that page. Another had passed the seal before, and had finished a task in it meanwhile.

**Fix.** The erase is conditional on the version that was read. The other keys that are erased in this way only sum the pages up.
