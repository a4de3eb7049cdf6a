# `close` succeeded on a rank that was drained in it, with no last snapshot

Rank: 3. Status: fixed. Tests: `cases.snapshots.drained_close_succeeds_unsaved`.

**Found by** a model testing the operator's tools.

**How it showed.** Rank 0 waited in `close`, and was drained. Its `close` returned while the others still worked, and it went on to read a series that had no snapshot.

**Cause.** Being let go counted as success, and the last snapshot was checked only if the job had ended.

**Fix.** In a job that saves itself, `close` on a drained or replaced rank ends `Closed`, as its other calls do. `holdfast serve` still exits with 0.

**What was considered.** Waiting for the job's end would keep the process on a node that is about to be switched off.

**Cost.** Such a rank exits with an error unless its program handles that, and `launch` then runs it again on a spare.
