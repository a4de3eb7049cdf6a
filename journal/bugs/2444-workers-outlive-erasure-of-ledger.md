# Busy workers outlive their ledger's erasure, and the next ledger of its name has their results

Rank: 1. Status: fixed. Tests: `cases.coordination.workers_outlive_erasure_of_ledger`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** With no fault or reset, four ranks work while a fifth calls `erase_prefix`. None is told, and a new ledger of that name has about 2,300 results before its first claim, in 4 of 4 runs and 0 of 3 controls. The promise: once a ledger is erased, its handles' claims are Lost and finish nothing.

**Cause.** Read. The erasure is not atomic, and `check_not_erased` skips the header while the handle's own page stands. A worker that makes a page after the scan has passed notes that one as its own, and so never reads the header again. Pages do not have the ledger's ID, so the new ledger takes them for its own.

**Fix.** The next ledger has other keys, and a worker asks a copy of the header for each page. After it has erased a ledger, `erase_prefix` scans again for the pages that were written meanwhile. See [ledger-keys](../ledger-keys.md).

**Test.** The case passes, and now also demands that no finish which begins after the erase is true.

**Cost.** A second scan, of what is left, in an `erase_prefix` that meets a ledger.
