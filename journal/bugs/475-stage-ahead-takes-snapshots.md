# A stage lost the snapshots of a run to one that had run ahead of it

Rank: 1. Status: fixed. Tests: `cases.snapshots.checks_take_models_snapshots`.

**Found by** a model that tried to break the fix of bug 413, which caused it.

**How it showed.** A model named its own directory. A check that saved nothing ran ahead of it after each requeue, and the third run resumed from the first one.

**Cause.** A snapshot without a note belongs to the last launch that began before it. Of two that began with no save between them, that was judged by the order of their first runs.

**Fix.** Each launch records its turn in its run.

**Cost.** None.
