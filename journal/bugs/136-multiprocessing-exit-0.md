# A child of `multiprocessing` that called `sys.exit(0)` still closed the store under its threads

Rank: 1. Status: fixed. Tests: `cases.processes.multiprocessing_exit_0_closes_under_threads`.

**Found** by a model trying to break the fix of [bug 121](121-multiprocessing-threads.md).

**Cause and fix.** That fix waited only if there was no exception. A `SystemExit` without an error now counts as none.

**Test.** The tester's case showed it in 3 of 3 runs before, and passes now.
