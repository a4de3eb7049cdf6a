# The reader of an erased log trims unread records of the next one

Rank: 1. Status: fixed. Tests: `cases.coordination.old_reader_trims_next_log`.

**Found by** a model testing the clients and connectors.

**How it showed.** A consumer read records 0 to 9. The log's prefix was erased, and 12 records were appended to the new log of that name. The consumer's `trim(10)` was OK, and erased ten of them, which nobody had read
(4 of 4 runs; 0 of 2 with the trim before the erasure). Its next read was `Lost`, so the handle could have known.

**Cause.** `RecordLog::trim` reads the length afresh, and never compares it with `last_read_`, as `check_same_log` does for reads. It guards only against a log that is replaced during the call.

**Fix.** A trim makes the check that a read makes. A handle that has only appended compares the tag of its last append, as its positions may come from there.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

**Cost.** Such a trim ends `Lost` until a new handle is opened, or one that has only read starts the new log from 0.

The last append's tag was not enough: [bug 2742](2742-old-writer-trims-next-log.md) has today's rule.
