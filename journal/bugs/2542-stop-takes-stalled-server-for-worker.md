# `serve --stop` exits with 0 before any last snapshot, if one node's file system stalls

Rank: 1. Status: open. Tests: `cases.snapshots.stop_takes_stalled_server_for_worker`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** One of six servers could not open HOLDFAST_DIR for some seconds. `--stop` exited with 0 while the series was empty, in 4 of 4 runs and 0 of 4 controls. The promise: `--stop` closes the job, and fails if its last snapshot does.

**Cause** (read, not proved by a fix). The server's main thread hangs in `serve_until_stopped`'s look for the note, while its rank answers. `WorkWatch::goes_on` takes a rank that has heard the stop, and not finished 1 s later, for a worker, and `await_last_snapshot` then returns.
