# A server that is drained during a restore exits with 1, and names the wrong cause

Rank: 3. Status: open. Tests: `cases.snapshots.server_drained_in_restore_fails`.

**Found by** a model testing the operator's tools.

**How it showed.** `drain` succeeded, and the server ended with `the job closed during the restore, or a restart replaced this rank`, in 3 of 3 runs. After the restore it exited with 0, in 2 of 2. Messages are to name the cause.

**Cause.** `Loader::ask` in `src/snapshot/restore.cpp` does not tell a drain from a replacement, and `serve` fails for any error of `open`.
