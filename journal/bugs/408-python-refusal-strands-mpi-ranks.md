# With mpi4py, an option that Python refused on one rank left the others in `open`

Rank: 2. Status: fixed. Tests: `cases.startup.mpi4py_open_hangs_if_one_option_is_bad`.

**Found by** a model testing the clients. e3f1ec6 has it too.

**Cause.** The library shares its verdict on the settings in an all-gather. Python's own checks raised before that, so one rank never took part, and MPI has no timeout.

**Fix.** All of Python's checks are made in one place. If one fails, the rank still calls the library, with a setting that it refuses, and then raises its own error.
The others are told which rank has an invalid setting.

**Considered.** Leaving all checks to the library. Its options cannot hold a 0 that was given, a NUL in a name, or a value of the wrong type.

**Cost.** None is known.
