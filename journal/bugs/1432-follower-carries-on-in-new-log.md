# A follower of an erased log could carry on in the next log of that name, and miss its first records

Rank: 1. Status: fixed. Test: `cases.coordination.follower_carries_on_in_new_log`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** A follower has read records 0 to 2. The log is erased, begins again, and is trimmed to 3. The follower gets the new record 3, and not `Lost`. So it does if its handle has read the new log from 0.

**Cause.** A log had no identity. A reader went by the version of the last record that it knew, and a trimmed record has none. A read from 0 also replaced what the handle knew, for all its iterators.

**Fix.** The first append puts a random tag of 19 bits above the 44 bits of the length. It costs no call and no key. A stored log from before has the tag 0; one such snapshot was restored, read and appended to.
Two logs have the same tag once in 524,288 times, so the check of versions stays. In Python, a read from 0 takes a new native handle. In the other languages a handle still has one reader's state, as log.h says.
