# A drained process that ran on kept a job without a council from closing

Rank: 2. Status: fixed. Tests: `cases.leaving.drained_process_blocks_close_without_council`.

**Found by** a model that tried to break the fixes of this part. It came with the fix of [bug 32](032-drained-last-rank-is-success.md), and
was never released.

**How it showed.** After a drain and the death of most seats, `close` on the last two ranks never returned.

**Cause.** The roll call passed over ranks that had finished or exited. A drained one had done neither, and ignored the roll.

**Fix.** The roll passes over a rank that has been drained out.
