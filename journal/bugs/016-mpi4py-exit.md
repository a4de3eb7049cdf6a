# With mpi4py, one rank's `sys.exit` deadlocked the job

Rank: 2. Status: fixed. Tests: `cases.processes.mpi4py_exit_deadlocks_close`.

**Found** by a model testing the clients. That rank waited in `MPI_Finalize` for the others, and they in `close` for it.

**Cause.** Python's exit handlers cannot see the exit status, so the binding put off closing or leaving until C's `exit`. mpi4py finalizes before that.

**Fix.** If mpi4py is loaded, a `Py_AtExit` handler, which runs before mpi4py's, begins `close` on a thread. C's handler then waits for it, or leaves after an
error. It is not done for every program, as a failed rank should not count as finished even for a moment.

**Test.** The case fails on e3f1ec6 and passes now.

**Left.** See [bug 241](241-mpi4py-error-exit.md).
