# A server that is drained during a restore exits with 1, and names the wrong cause

Rank: 3. Status: fixed. Tests: `cases.snapshots.server_drained_in_restore_fails`.

**Found by** a model testing the operator's tools.

**How it showed.** `drain` succeeded, and the server ended with `the job closed during the restore, or a restart replaced this rank`, in 3 of 3 runs. After the restore it exited with 0, in 2 of 2. Messages are to name the cause.

**Cause.** `Loader::ask` in `src/snapshot/restore.cpp` does not tell a drain from a replacement, and `serve` fails for any error of `open`.

**Fix.** A drained rank is told that nothing is left to load. Its `open` returns, and it is then like one that was drained just afterwards. The case fails before and passes after.

**Cost.** None is known.
