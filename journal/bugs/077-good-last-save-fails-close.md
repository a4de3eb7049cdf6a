# A last snapshot that was saved was reported as missing, and failed the job

Rank: 3. Status: fixed. Tests: `cases.snapshots.good_last_save_fails_close`.

**Found by** a model testing the operator's tools.

**How it showed.** Rank 1 closed early, rank 0 was killed later, and rank 2 saved. Rank 1's `close` failed.

**Cause.** It judged by the rank that was lowest when it called `close`.

**Fix.** [The view](../last-snapshot.md) says how the save ended.

**Cost.** None is known.
