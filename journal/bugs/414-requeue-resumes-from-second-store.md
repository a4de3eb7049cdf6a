# After a requeue, the job resumed from a scratch store that all its ranks had opened elsewhere

Rank: 1. Status: fixed. Tests: `cases.series.requeue_resumes_from_second_store`.

**Found by** a model that tried to break the fix of bug 263. e3f1ec6 has it too.

**Cause.** A store of the job's size is not private, as it may be the program's only one, so it saves in the job's series. `launch` took any snapshot with the batch job's ID, in case its store's note had found no room.

**Fix.** It does so only for a run in which no store left a note.

**Cost.** None. [Bug 466](466-scratch-store-saves-in-jobs-series.md) keeps the scratch store out of that series.
