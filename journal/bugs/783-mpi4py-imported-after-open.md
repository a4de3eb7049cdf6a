# If mpi4py was imported after `open`, a rank that called `sys.exit(1)` counted as closing

Rank: 3. Status: fixed. Tests: `tests/users/exit_status.py --late` in `.ci/conda`.

**Found by** a model that read the fix of [bug 241](241-mpi4py-error-exit.md). Like that, it is fixed from Python 3.12 on.

**Cause.** Only `open` started the watch for the exit's status, and only if mpi4py was loaded by then.

**Fix.** Otherwise `open` adds a finder to `sys.meta_path`. It finds nothing, and starts the watch when `mpi4py.MPI` is imported.

**Not chosen.** To watch always would run a callback for each frame that an exception leaves, in programs that have no use for it.

**Test.** It fails before the fix. With Python 3.13, mpi4py and Open MPI, the other two ranks now list the third after `sys.exit(main())` with 1 and `raise SystemExit(3)`, in either order of
the import and `open`. They do not after `sys.exit(0)` or a caught exit.

**Cost.** One Python call for each module that a rank imports after `open`.
