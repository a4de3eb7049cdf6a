# A ledger that is erased as its last task finishes stays over, and the next of its name runs nothing

Rank: 1. Status: fixed. Tests: `cases.coordination.erased_ledger_stays_over`.

**Found by** a model testing the clients and connectors.

**How it showed.** With no fault, a rank waited until `progress` said 20 of 20, and erased the prefix. Within 5 to 51 cycles, all loops over the next ledger of that name ended well with no task run
(5 of 5 runs; 0 in 2,000 cycles that waited for the workers' loops). In 3 of 4 such cycles its `progress` was 0. The header of `erase_prefix` allows that a key which is written meanwhile stays, but the program wrote none.

**Cause.** The last worker's `announce_end` sets `is_over` in the header between the erasure's scan and its conditional erase, which so spares the header and takes the pages.
`erase_strays` then finds that the header still has the ID, and takes the ledger for a live one.

**Fix.** An erasure ends each ledger, checkpoint series and log of which it has met a key. See [erasing-recipes](../erasing-recipes.md).

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.
