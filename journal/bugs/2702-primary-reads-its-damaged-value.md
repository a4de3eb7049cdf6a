# On a key's primary, a get and a large slice return bytes that were damaged in memory

Rank: 1. Status: fixed. Tests: `cases.memory.primary_reads_its_damaged_value`.

**Found by** a model testing the fix of bug 2125. Damage in memory is outside the promises, but that fix says that a slice never has such bytes.

**How it showed.** One byte of the primary's copy was changed. Its own `get`, and its `get_range` of over three quarters, returned it with OK, in 4 of 4 runs and at 1a94ae0c. Both controls passed.
It was the same for whole copies of 1 KB to 1 MB. Other ranks and guests got `Unavailable`.

**Cause** (read). A whole value is checked only when it is decoded from the network. `ExcerptCutter::cut` checks only what it cuts itself, and the caller's `Excerpt::apply_to` checks nothing.

**Fix.** A primary checks a whole value before it gives it to its own process, and answers `Unavailable` if it is damaged. Large values wait in a line, of which about 8 MiB are checked in a step, so a batch cannot hold up heartbeats.
The case failed before, and passed 6 of 6 runs after.

**Cost.** Such a get now hashes its value, as any other rank's does. This was not timed.
