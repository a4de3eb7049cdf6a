# For 30 s after a drain, servers that were told to stop neither saved nor exited

Rank: 1. Status: fixed. Tests: `cases.snapshots.drain_delays_last_snapshot`.

**Found by** a model that tried to break the fixes of this part. It came with the fix of [bug 32](032-drained-last-rank-is-success.md), and
was never released.

**How it showed.** All servers got SIGTERM just after a drain, and SIGKILL 10 s later. There was no last snapshot.

**Cause.** The job waited for the drained rank's restart. I had noted that delay as a cost, and missed that a kill follows the signal.

**Fix.** A job that was told to stop waits for no drained rank. `serve --stop` says so already, and a signalled server now does once all
others are closing too.
