# Puts that fit without a snapshot end Full while one is being saved

Rank: 3. Status: fixed. Tests: `cases.memory.snapshot_makes_coded_store_full`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Eight ranks are filled to half of their budgets with blocks. The job then replaces each block by one under a new key, and erases the old one first, so the store never grows. While a snapshot is saved to a slow disk, those puts end Full, at once and despite retry_for, and go on doing so until the snapshot is done.
Promise: docs/settings.md (writes end Full at four fifths of the budget, and snapshots use the rest), and docs/snapshots.md (the job carries on meanwhile; a snapshot holds writes for at most 200 ms).

**Cause** (read): Stripes::drop_unneeded keeps the fragments that a cut needs, and Keeper::memory_bytes counts them as the user's data. Reads::tick gives a cut up only when the system refuses memory, not when the store is full. The control saves no snapshot. It needs a C compiler, for the slow disk.

**Fix.** Fragments that a cut keeps are held, and no longer count as data. A put that lacks only that room waits for it. See [the memory account](../memory-account.md).

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** As for bug 2095.
