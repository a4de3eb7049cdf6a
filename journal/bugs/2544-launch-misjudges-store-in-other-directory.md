# `launch` exits with 0 for an unsaved store whose program chose its own directory

Rank: 1. Status: fixed. Tests: `cases.launching.launch_misjudges_store_in_other_directory`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** A rank that changed HOLDFAST_DIR and ended by `_exit(0)` left no snapshot, and the job exited with 0, in 4 of 4 runs and 0 of 4 controls. The promise: the exit code is at least 1 if the job lacks its last snapshot.

**Cause** (read, not proved by a fix). `demand_last_snapshot` reads only the launch's own directory. Only `run` was taught `directories_elsewhere`.

**Fix.** `run` and `launch` now judge by one function, `why_any_unsaved`. The case fails before and passes after.

**Cost.** None is known.
