# The ledger's second tries crashed ranks whose fragments were needed

Rank: 1. Status: fixed. Tests: `cases.coordination.second_tries_crash_needed_keepers`.

**Found by** a model reviewing 1a94ae0c.

**How it showed.** Four bad tasks crashed one domain of 16 nodes. The small ranges were repaired at once, so four second tries went ahead before the blocks had been rewritten.

**Cause.** `margin_of_range` knew only a range's holders: no fillers, reserves or keepers.

**Fix.** A rank asks the primaries of its crew for their counts. It takes the task only if every block would keep a fragment to spare without all listed ranks. A filler or a reserve waits for repair.
If repair is stuck and the crash could lose data, the task is set aside, even after `retry_failed`. See [judging-data](../judging-data.md).

**Test.** At 1a94ae0c, 111 of 120 blocks could not be read afterwards. With the fix, all could.

**Cost.** After the kill of a domain, a crew runs fewer second tries at once until its blocks are rewritten: one, in a job of 16 nodes. A rank that waits to make one asks up to 32 ranks, at most five times a second.
