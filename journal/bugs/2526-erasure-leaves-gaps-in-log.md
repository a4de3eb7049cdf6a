# A log that is erased beside appends stays, with gaps

Rank: 3. Status: fixed. Tests: `cases.coordination.erasure_leaves_gaps_in_log`.

**Found by** a model testing the clients and connectors.

**How it showed.** Four ranks appended while a fifth erased the prefix. Once all were idle, a read from `first()` ended `Trimmed`: "record 5362 has been trimmed; it now begins at 5352"
(4 of 4 runs, in about half of the rounds, and at 0.6.0 too; 0 of 40 rounds with `trim`). A reader that goes back to `first()` after `Trimmed` never gets past the gap.

**Cause.** The scan lists keys in no set order, so it sees some of the records that are appended meanwhile and misses earlier ones. It erases those that it saw, and spares the length, which has changed.
`first_below` and `trim` search by halves, and assume that there is no gap.

**Fix.** An erasure ends each ledger, checkpoint series and log of which it has met a key. See [erasing-recipes](../erasing-recipes.md).

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.
