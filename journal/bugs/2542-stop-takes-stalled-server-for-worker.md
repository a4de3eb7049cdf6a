# `serve --stop` exits with 0 before any last snapshot, if one node's file system stalls

Rank: 1. Status: fixed. Tests: `cases.snapshots.stop_takes_stalled_server_for_worker`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** One of six servers could not open HOLDFAST_DIR for some seconds. `--stop` exited with 0 while the series was empty, in 4 of 4 runs and 0 of 4 controls. The promise: `--stop` closes the job, and fails if its last snapshot does.

**Cause,** at a9ccf916, confirmed by the fix. The server's main thread hangs in `serve_until_stopped`'s look for the note, while its rank answers. `WorkWatch::goes_on` takes a rank that has heard the stop, and not finished 1 s later, for a worker, and `await_last_snapshot` then returns.

**Fix.** `--stop` no longer guesses which ranks work. It waits for the last snapshot while the unfinished ranks answer, and names one of them. See [`--stop` waits for proof](../stop-waits-for-proof.md).

**Test.** The case failed in one more run before the fix, and passes with it, as does its control.

**Cost.** The command waits for as long as the file system stalls.
