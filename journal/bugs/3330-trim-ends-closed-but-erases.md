# A log's `trim` ends `Closed`, though it has erased some of the records

Rank: 3. Status: fixed. Tests: `cases.coordination.trim_ends_closed_but_erases`.

**Found by** a model testing the clients.

**How it showed.** A guest trimmed 5,000 records in one thread, and closed in another. The trim ended `Closed` with 34 to 510 records gone (3 of 3 runs; 1 of 1 at 1a94ae0c; none gone in 1 run that closed first).

**Promise.** docs/ensembles.md: a put or erase that fails after it has taken effect ends `Unknown`.

**Cause.** `RecordLog::erase_records` makes a series of writes, and passes a later one's failure on as it is, where `retire` and `erase_array` use `throw_after_write`. `Unavailable` and an interruption take the same path (read).

**Fix.** A failure of any write but the first ends the trim `Unknown`.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
