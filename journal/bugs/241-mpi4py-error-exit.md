# With mpi4py, a rank that calls `sys.exit(1)` counts as closing, not as down

Rank: 3. Status: partly fixed. Tests: `cases.processes.mpi4py_error_exit_counts_as_closing`, `tests/users/exit_status.py` in `.ci/conda`.

**Found** by the model that fixed [bug 16](016-mpi4py-exit.md). `down_ranks` does not list the rank until `MPI_Finalize` returns. It keeps serving its copies, barriers and
ledgers pass it over, and its exit status is kept. `with` or `leave_after_error` avoids it. A parent of other ranks has the same limit ([bug 235](235-parent-waits-for-child-ranks.md)).

**Cause.** Python tells the status of a `sys.exit` only to C's `exit`. mpi4py waits for the other ranks before that, so the rank must choose without it.

**Fix,** from Python 3.12 on. Once mpi4py is loaded ([bug 783](783-mpi4py-imported-after-open.md)), the binding has `sys.monitoring` report each frame that an exception leaves. A `SystemExit` with an error that leaves the
main thread's outermost frame makes the rank leave.

**Test.** `exit_status.py` fails before the fix. With Python 3.13, mpi4py 4.1 and Open MPI, the others listed the rank after `sys.exit(1)`, `raise SystemExit(3)` and an `exit` that
was imported earlier. They did not after `sys.exit(0)`, a caught exit, or one in a thread or an exit function.

**Cost.** About 0.1 µs for each frame that an exception leaves, and nothing measurable for other code. It takes the monitoring tool number 4, unless another tool has it.

**Left.** Python 3.9 to 3.11, with which the case runs.

| For those | Why not |
|---|---|
| `sys.settrace`, which alone reports that exception | Measured on 3.11: a loop of calls took 4 to 5 times as long. It also displaces debuggers |
| Replace `sys.exit` at `open` | It misses `raise SystemExit`, and the usual `sys.exit(main())`, which has looked the function up before `main` opens |
| Keep the outermost frame, and see where it ended | That does not tell `sys.exit(0)` from `sys.exit(1)` |
| Always leave | It would list ranks that ended well as down, and move their copies |
