# `serve --stop` succeeds though the last snapshot fails, if a drained rank runs it

Rank: 1. Status: fixed. Tests: `cases.snapshots.drained_ranks_stop_hides_failed_save`.

**Found by** a model testing the operator's tools.

**How it showed.** A worker beside six servers was drained, and then ran `--stop`. The snapshot could not be saved, and the servers exited with 1. The command and the worker exited with 0, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: `--stop` fails if the last snapshot does, or else the rank that ran it reports that.

**Cause.** The fix of bug 2661. `is_run_by_rank_of` skips the wait for any ancestor that has the thread of a rank. A drained rank still has that, but the job does not wait for it, and it never learns how the save went.

**Fix.** The command skips the wait only if the job awaits that process's close. It tells which rank that is by its listening socket, whose inode the view has. So it also waits for a rank that has left or was replaced.
The case fails before and passes after.

**Cost.** It reads that process's list of descriptors. Where `/proc` hides that, the thread alone counts, as before.
