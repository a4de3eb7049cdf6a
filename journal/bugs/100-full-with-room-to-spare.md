# A put ended `Full` with one byte in the store

Rank: 1. Status: fixed. Tests: `cases.memory.full_with_room_to_spare`, `sim.Room.RoomThatAnAcknowledgedWriteHasFreedIsNotCalledFull`.

A model testing the core overwrote 40 MiB with one byte, and then put 20 MiB to another range under a budget of 64 MiB.

**Cause.** Followers hear of a commit with the next round, 250 ms later on an idle range, and count the old value until then. They also charged an overwrite in full if the value that it replaced was still in the tail.
The second range's primary took their answer as final.

**Fix.** An entry says how many bytes it replaces, which the primary knows exactly. A follower reports both its room and what its tails are about to free. A write ends `Full` only if it fits neither;
otherwise it asks again every 10 ms until its deadline. A commit that replaces a large value is announced at once.

The script's own idea, announcing at once, is only a race that is usually won, so the simulated test delays that message by 100 ms. It fails on the old code. Counting the tails' savings as free was rejected:
a range that is down may hold an erase of gigabytes in its tail for as long as it is down, and other ranges would fill the same bytes.

**Cost.** One more byte in each entry and each answer, as a rule, and one more round after a large overwrite. A follower no longer looks a key up when it appends. A write that needs room which a range that is down would free ends `Unavailable`.
