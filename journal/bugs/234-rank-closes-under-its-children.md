# A rank that `multiprocessing` started closed the job under its own child processes

Rank: 2. Status: fixed. Tests: `cases.clients.multiprocessing_rank_closes_under_its_children`.

**Found** by a model testing the clients. The children were guests and got `Closed`, and the exit code was 0. e3f1ec6 has it too.

**Cause.** Such a rank closes in a finalizer, which runs before Python waits for the children.

**Fix.** The finalizer waits for them first, unless they are ranks. A later finalizer would have been simpler, but would have spread [bug 235](235-parent-waits-for-child-ranks.md).

**Test.** The case fails before the fix and passes now.
