# With a store in a C++ global, a failed last snapshot still gave exit code 0

Rank: 1. Status: fixed. Tests: `cases.snapshots.global_store_hides_failed_last_save`.

**Found** by a model trying to break the fix of [bug 127](127-implicit-close-hides-failure.md).

**Cause.** A global's destructor runs after every exit handler that `open` has added, so none saw the failure.

**Fix.** The failure adds a handler of its own, which runs next.

**Test.** The tester's case showed it in 3 of 3 runs before, and passes now.
