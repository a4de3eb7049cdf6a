# The restore of a rather full store of coded blocks fails on every rank if one rank dies during it

Rank: 3. Status: fixed. Tests: `cases.memory.full_coded_restore_fails_if_rank_dies`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Seven ranks are filled with blocks to under four fifths of their budgets, and saved. A job with the same settings restores the snapshot, and one of its ranks is killed meanwhile. Every other `open` fails with "the snapshot does not fit". A running job outlives that death with no rewrite, as each block then lacks only one keeper.
Promise: docs/snapshots.md (a restore outlives failing ranks, and a full store's snapshot fits the same settings).

**Cause** (read): with a keeper fewer the code is 3+3 and not 4+3, so fragments are a third larger. Services::room in src/replication/services.h allows a restore only a quarter more, and Loader::flush in src/snapshot/restore.cpp fails the whole restore at the first Full. The control kills nobody.

**Fix.** A restore that has lost a keeper uses the lean code: 4+2 here, which is what a running job's blocks are left with after that death.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** None measured. A full store that loses two of seven ranks still does not fit, and the restore says so.
