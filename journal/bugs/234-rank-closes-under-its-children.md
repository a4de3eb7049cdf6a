# A rank that `multiprocessing` started closed the job under its own child processes

Rank: 2. Status: fixed. Tests: `cases.processes.multiprocessing_rank_closes_under_its_children`, `cases.processes.exit_hangs_beside_manager`.

**Found** by a model testing the clients. The children were guests and got `Closed`, and the exit code was 0. e3f1ec6 has it too.

**Cause.** Such a rank closes in a finalizer, which runs before Python waits for the children.

**Fix.** The finalizer starts a thread that closes once they have ended, unless they are ranks of the job. A later finalizer would have been simpler, but would have spread [bug 235](235-parent-waits-for-child-ranks.md).

A first fix waited in the finalizer itself. A model testing it found that this hangs on a `Manager`, which a later finalizer stops.

**Test.** The first case fails before the fix, and the second with the first fix.
