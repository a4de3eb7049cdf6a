# After `--reset-lost`, a barrier that ranks were waiting in never opened

Rank: 2. Status: fixed. Tests: `cases.coordination.barrier_never_opens_after_reset`.

**Found by** a model testing the clients.

**How it showed.** All had arrived, and waited for good.

**Cause.** A rank marked its arrival once, and did not see its counter being emptied.

**Fix.** A waiting rank arrives again when the view shows a reset. The case failed on the old code.

**Cost, limits and options.** A rank that had timed out and gone on must call again.
