# Healthy ranks fall silent, one after the other, if many keys were written while they were fillers

Rank: 2. Status: fixed. Tests: `cases.fills.many_new_keys_silence_fillers`, `replication.Copying.RecentKeysAreLookedAtAPageAtATime`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** One holder of a range dies, and the other two pause before its replacement has the rows. The range's new members take some millions of small keys. When the holders wake, the leading new member stops answering and is suspended, then the next one, and calls to all of their ranges stall meanwhile.
Promise: docs/guarantees.md (re-replication does not take down survivors), docs/recovery.md (a node that is only busy stays).
--control writes the same keys before the first crash, and not during the fill.

**Cause.** `CopySource::follow_log` copied every key of the fill in one turn of the rank's loop, once for each learner and generation.

**Fix.** The copy walks through the recent keys with a cursor, 4,096 to a page. A key that becomes recent behind the cursor reaches the learner by the log.
The recent keys are also freed in steps now, as tables are. The case passes, with no healthy rank suspended.

Other long turns are [bug 2211](2211-some-turns-still-grow-with-the-data.md).

**Cost.** None. A page of changes uses two fields that were empty before.
