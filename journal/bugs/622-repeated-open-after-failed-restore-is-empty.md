# After a requeue, an `open` that was repeated because its restore had failed got an empty store

Rank: 1. Status: fixed. Tests: `cases.series.retried_open_after_requeue_is_empty`.

**Found by** a model testing the operator's tools.

**How it showed.** One file of the snapshot could not be read for a moment. The program tried `open` again, and found no keys.

**Cause.** Rank 0 noted the store for its launcher before the restore. The second try then passed for the program's second store, which does not go back to the snapshot of before the requeue.

**Fix.** A store counts only once rank 0's `open` has succeeded. Its series is still noted first, as rank 0 may die while the others load.
By reading, the mark that tells a second store from a resume after all ranks have died had the same mistake, and has moved too.
