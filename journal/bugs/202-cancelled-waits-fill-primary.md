# Cancelled waits stayed on their primaries for half a minute

Rank: 3. Status: fixed. Tests: `cases.memory.cancelled_waits_fill_primary`.

A model that tried to break the fix of bug 104 started 20,000 waits, dropped them after 0.3 s, and repeated that. An idle rank grew by 243 MiB, against 19 before that fix. A rank with many waits held each for 16 s, and its primary kept it for twice that.

A hold is now no longer than about the wait's age, so it doubles from 1 s. What a cancelled wait leaves behind is then in proportion to how long it lived. In the script the rank grows by 62 MiB, as a hold of 1 s is kept for 2.8.
Telling the primary of each cancellation was rejected: that is one more burst outside the windows, and hops would have to undo their merging. The cost is four more checks in a long wait's first 16 s.

Those figures are for keys of 200 bytes, with which the old growth stays under the case's limit. The case has the finder's 500, with which it was 333 and 589 MiB.
