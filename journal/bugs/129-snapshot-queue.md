# On `open_snapshot`, one failing call failed its batch, and hung or crashed a queue

Rank: 2. Status: fixed. Tests: `cases.snapshots.snapshot_queue_hangs_after_failed_submit`.

**Found** by a model testing the clients. One file of the snapshot was damaged.

**Cause.** The snapshot's reader threw after the queue had counted the calls.

**Fix.** A queue makes a snapshot's gets one by one, and each failure is that call's result. Any other call is invalid by itself.

**Test.** The case fails on e3f1ec6 and passes now.
