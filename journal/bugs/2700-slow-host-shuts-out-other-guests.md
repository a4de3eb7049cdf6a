# Several guests on one slow link make the block calls of their gateway's other guests fail

Rank: 2. Status: partly. Tests: `cases.memory.slow_hosts_shut_out_other_guests`, `cases.memory.slow_host_shuts_out_other_guests`, `guest.GuestRoom.OneHostLeavesRoomForOthers`, `guest.GuestRoom.ManyHostsLeaveRoomForTheGatewaysOwn`, `guest.GuestRoom.ManyHostsLeaveRoomForAnother`.

**Found by** a model testing the fix of bug 2099.

**How it showed.** Two dozen guests shared a link of 100 Mbit/s, and each got 8 MiB with `retry_for`. Guests on the three ranks' own hosts put and got as much, and 71 to 89% of those calls ended `Unavailable`.
That was so in 3 of 3 runs, and at 1a94ae0c. Both controls passed, whose link is fast. Calls of 1 MiB passed too. The manual says that a slow link delays only its own calls.

**Cause** (read). About five such values fill a gateway's room at a budget of 512 MiB. `GuestRoom::admits` discounts only two guests, and only down to the new call's size. Guests that share a link get a part each.

**Fix.** The guests of another host begin no call while they have over half of the room. The first case passes now, also with `--control`.

**Cost.** The guests of one fast host have half as many bytes under way at one gateway.

**The second fix.** With four slow hosts, 14 of 20 calls of the others still failed. The guests of the gateway's own host may now always have half a room, or one value, whatever other hosts hold. That adds as much to the gateway's bound.

**Open** for a fast guest on a host without a rank, beside several slow hosts. Two guests of one host also still fill the room with values of over half of it.
A fix must take room back from a transfer that is under way, as nobody is known to be slow before that. That was not tried.
