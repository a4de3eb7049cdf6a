# With MPI, if one rank's working directory was gone, the others hung in `open`

Rank: 2. Status: fixed. Tests: `cases.startup.mpi_open_hangs_if_one_directory_is_gone`.

**Found** by a model testing the clients. It needs a relative path in a setting. e3f1ec6 has it too.

**Cause.** Making the path absolute threw, and the rank never joined the all-gather. It told the others only of an invalid argument, and only while it read its settings.

**Fix.** Any error in the settings is told, and paths are tried there. A first fix had only the former, and the case still hung: the log resolves `HOLDFAST_DIR` later.

**Test.** The case fails before the fix.
