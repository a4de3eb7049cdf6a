# Several guests on one slow link make the block calls of their gateway's other guests fail

Rank: 2. Status: open. Tests: `cases.memory.slow_host_shuts_out_other_guests`.

**Found by** a model testing the fix of bug 2099.

**How it showed.** Two dozen guests shared a link of 100 Mbit/s, and each got 8 MiB with `retry_for`. Guests on the three ranks' own hosts put and got as much, and 71 to 89% of those calls ended `Unavailable`.
That was so in 3 of 3 runs, and at 1a94ae0c. Both controls passed, whose link is fast. Calls of 1 MiB passed too. The manual says that a slow link delays only its own calls.

**Cause** (read). About five such values fill a gateway's room at a budget of 512 MiB. `GuestRoom::admits` discounts only two guests, and only down to the new call's size. Guests that share a link get a part each.
