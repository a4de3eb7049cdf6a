# Followers that are far behind in a log never get a record

Rank: 2. Status: fixed. Tests: `cases.coordination.late_followers_never_read_a_log`.

**Found by** a model testing the clients and connectors.

**How it showed.** With no fault and no `retry_for`, 32 ranks on links of 1 Gbit/s began to follow a log of 3,000 records of 16 KiB. Nearly all got only `Unavailable` for 15 s,
though an ensemble call may be repeated after any error (3 of 3 runs; 0 of 2 with 100 records a read). So did one rank or guest alone, on a link of 25 Mbit/s.

**Cause.** `RecordLog::read` gets up to 4,096 records, 1,024 at a time. If one get runs out of time, `run_all` throws, and the records that did arrive are dropped.
The repeat asks for the same, so the readers keep up the overload that fails them. `follow` has no way to ask for fewer.

**Fix.** `get_patiently` keeps the answers that arrived, and asks for the rest again, an eighth as many at once. It does so only while data arrives: a value was on its way, or an answer took an eighth of a call's time.
So a range that is down still fails the read as before. Logs, ledgers' results and arrays' chunks share it. A smaller window for all reads would have slowed fast links, and one that a handle remembers would not help a repeat through a new handle.

**Test.** The case passes.

**Cost.** None without a failure. On a slow link a read now lasts as long as its data takes.
