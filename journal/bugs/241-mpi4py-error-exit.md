# With mpi4py, a rank that calls `sys.exit(1)` counts as closing, not as down

Rank: 3. Status: open. Tests: `cases.calls.mpi4py_error_exit_counts_as_closing`.

**Found** by the model that fixed [bug 16](016-mpi4py-exit.md). `down_ranks` does not list the rank until `MPI_Finalize` returns. It keeps serving its copies, barriers and
ledgers pass it over, and its exit status is kept. `with` or `leave_after_error` avoids it. A parent of other ranks has the same limit ([bug 235](235-parent-waits-for-child-ranks.md)).

**Cause.** Python tells the status of a `sys.exit` only to C's `exit`. mpi4py waits for the other ranks before that, so the rank must choose without it.

**Options,** none built. Always leaving would list ranks that ended well as down, and move their copies. Replacing `sys.exit` would change the program's
interpreter, miss `raise SystemExit`, and mistake an exit that is caught. mpi4py's finalizer cannot be put off from outside.
