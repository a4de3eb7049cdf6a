# If Python's exit or the C++ destructor closed the store, a failed last snapshot still gave exit code 0

Rank: 1. Status: fixed. Tests: `cases.snapshots.implicit_close_hides_failed_last_save`.

**Found** by a model testing the clients.

**Cause.** Both dropped the result of `close`, as neither has a caller to tell.

**Fix.** `holdfast_close_implicitly` writes the cause to stderr, and the library's exit handler turns a status of 0 into 1. Throwing from the destructor would
abort, and exiting there would skip the program's own clean-up. A child of `multiprocessing` runs no exit handlers, so its last finalizer exits with 1.

**Test.** The case fails on e3f1ec6 and passes now.
