# Healthy ranks fall silent, one after the other, if many keys were written while they were fillers

Rank: 2. Status: open. Tests: `cases.fills.many_new_keys_silence_fillers`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** One holder of a range dies, and the other two pause before its replacement has the rows. The range's new members take some millions of small keys. When the holders wake, the leading new member stops answering and is suspended, then the next one, and calls to all of their ranges stall meanwhile.
Promise: docs/guarantees.md (re-replication does not take down survivors), docs/recovery.md (a node that is only busy stays).
--control writes the same keys before the first crash, and not during the fill.

**Cause** (read): CopySource::follow_log in replication/copy_source.cpp calls RecentKeys::from, which copies every key of the fill in one turn of the rank's loop, once for each learner and generation. Replica::keep_only_from does the same in a reset.
