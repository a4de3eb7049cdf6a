# `run` misjudges a store whose program chose its own directory

Rank: 1. Status: fixed. Tests: `cases.snapshots.run_misjudges_store_in_other_directory`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** Ranks that ended by `_exit(0)` with no snapshot gave 0, and a saved job with one killed rank gave 137, in 3 of 3 runs. In `run`'s own directory they gave 1 and 0, in 3 of 3. The 137 is new since 1a94ae0c.

**Cause.** `ExitCode::get` reads only its own directory, and takes a missing record for a job that owed no snapshot.

**Fix.** Rank 0 notes in its launcher's directory where else it has opened a store of all ranks. `run` judges by those records if its own directory has none.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** One appended line for each such store. A program that removes its directory takes the record along.
