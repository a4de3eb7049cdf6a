# `run` misjudges a store whose program chose its own directory

Rank: 1. Status: open. Tests: `cases.snapshots.run_misjudges_store_in_other_directory`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** Ranks that ended by `_exit(0)` with no snapshot gave 0, and a saved job with one killed rank gave 137, in 3 of 3 runs. In `run`'s own directory they gave 1 and 0, in 3 of 3. The 137 is new since 1a94ae0c.

**Cause.** `ExitCode::get` reads only its own directory, and takes a missing record for a job that owed no snapshot.
