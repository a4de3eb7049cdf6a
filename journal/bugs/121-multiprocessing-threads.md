# In a child of `multiprocessing` the store closed while the rank's threads still worked

Rank: 1. Status: fixed. Tests: `cases.processes.multiprocessing_rank_closes_under_its_threads`.

**Found** by a model testing the clients. The threads got `Closed`, and all exited with 0.

**Cause.** Such a child runs its finalizers before it waits for its threads.

**Fix.** The finalizer starts a thread that closes once the others have ended. Joining them in the finalizer would hang on a `ThreadPoolExecutor`, whose workers
are told to end only later.

**Test.** The case fails on e3f1ec6 and passes now.
