# `status` said that all was well while every save failed or hung

Rank: 3. Status: fixed. Tests: `cases.snapshots.status_hides_failing_saves`.

**Found by** a model testing snapshots.

**How it showed.** It printed `SAFE` and exited with 0. Only the events told, and not always.

**Cause.** It knew nothing of snapshots.

**Fix.** Savers tell the ranks how they fare. `status` shows that, and exits with 3 if saves are failing or overdue. See [slow-saves.md](../slow-saves.md).
