# A job completed with 0, though a node was lost while its rank wrote its results

Rank: 1. Status: fixed. Tests: `cases.leaving.node_lost_after_close_is_success`, `batch.Dispatch.ANodeThatIsLostAfterTheStoreHasClosedFailsTheJobIfASpareIsIdle`.

**Found by** a model testing the operator's tools. e3f1ec6 has it too.

**How it showed.** All ranks had closed the store. Rank 3's node lost power before it had written its output. A spare was idle, and the job's exit code was 0.

**Cause.** The fix of [bug 145](145-lost-last-worker-is-success.md) counted a lost rank only if the store was waiting for it. That took `close` for the end of a rank's work.

**Fix.** The exit code no longer asks the store. A rank that has no exit code of 0 fails the job, unless its node is lost and no spare is left. A line names the rank.
A member's servers are exempt, as they have no work of their own.

**Considered.** Running the rank again on the spare. Its `open` would have no store to join.

**Cost.** A job whose other ranks had done the lost one's work now fails too, if the node went in its last seconds. The launcher cannot tell that from lost results.
