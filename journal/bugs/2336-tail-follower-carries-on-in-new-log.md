# A follower that began at a log's end carries on in the next log of that name

Rank: 1. Status: fixed. Tests: `cases.coordination.tail_follower_carries_on_in_new_log`.

**Found by** a model testing the clients and connectors.

**How it showed.** A rank waited in `log.follow(log.end())` at position 5. The log was erased, and got eight new records. The follower got the new record 5 in place of `Lost`,
and so missed five records with no error (3 of 3 runs; 0 of 2 if it had read one record first).

**Cause.** `RecordLog::await_record` compares each length only with `last_read_`, which is empty until a read has returned. The length that this wait began with is never used.

**Fix.** A wait compares each length with the one before it. A handle that has read nothing compares with its last `end`, so an erase between `end` and the first read is seen too.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** None.
