# `erase_prefix` can count a few records less than a log in use had

Rank: 1. Status: fixed. Tests: `cases.calls.erasure_does_not_count_log_in_use`, `cases.calls.erasure_miscounts_log_that_begins_again`, `recipes.Logs.OneOfTwoErasuresCountsEachKeyThatTheLogHadAtItsEnd`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** With no fault, an erasure took a log of over 2,000 records while a guest was appending, and gave 0 or 1 as its count (3 of 3 runs; 0 of 1 with no appender). With eight such logs it gave 8 for 23,000 keys.
It did not show just before the fix of [bug 3164](3164-snapshot-beside-erasure-has-log-with-gaps.md) (0 of 2), or at 1a94ae0c (0 of 1).

**Promise.** holdfast.h: `number` counts the keys erased.

**Cause** (read). The first scan now spares the records. An append keeps the length, or makes it again, so `RecipeRemains::erase_roots` calls `RecordLog::erase`. That takes all records and counts none, and leaves nothing for the second scan.

**First fix.** `erase_roots` erases only the length. The second scan takes and counts all records that are no newer than that erase, so it spares a later log.

**Test.** The case counted 0 keys before the fix. After it, 2 of 4 runs pass, and so does `--control`. The one failure whose output was kept counted 1,993 of over 2,000.

**Remainder.** Once the length is gone, the appender begins a new log, which overwrites the first records before the second scan. Those keys were then neither erased nor counted.

**Second fix.** A log's keys all count for the erasure that takes its length, and the second scan counts no record. The erase of a length answers with the length that it erased, so appends up to that moment count.
The second case compares the count with the appender's last position. At f119590d it got 1,906 for 1,907.

**Rejected.** A conditional erase of the length would never win against a busy appender. Erasing the records first would show snapshots a trimmed log.
