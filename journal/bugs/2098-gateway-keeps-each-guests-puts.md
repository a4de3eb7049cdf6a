# A gateway keeps the last large puts of each of its guests for 30 s, far beyond its budget

Rank: 2. Status: fixed. Tests: `cases.memory.gateway_keeps_each_guests_puts`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** 96 guests of one node each save a block of 8 MiB twice, on links of 1 Gbit/s. They share eight keys, so the store holds only 64 MiB. No node fails, and every put ends OK.
Promise: docs/settings.md and the list at the end of holdfast.h. Beyond its budget a rank uses about 200 MiB, a tenth of its data, and 2 MiB for each guest. The pieces of failed puts take 16 MiB or one value.
With --control as many guests attach, but the same threads make their puts through one of them.

**Cause** (read; the control shows that it grows with the writing guests): each GuestLink has its own BlockReceiver, and so its own KeptBlocks with kKeptBytesInAnyCase (src/transfer/kept_blocks.cpp). KeptBlocks::review_watched keeps each value that the gateway did not itself store and whose put took over 0.4 s, even if that put succeeded. Gateway::large_bytes_ counts none of it.

**Fix.** The value of a put that succeeded is not kept. The pieces of failed ones are one cache in the rank's account, for all guests together.

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** Where many guests' puts fail at once, only some go on from their pieces. The oldest always does.
