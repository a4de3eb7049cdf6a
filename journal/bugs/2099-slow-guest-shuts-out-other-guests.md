# One guest on a slow link makes the block calls of its gateway's other guests fail

Rank: 2. Status: open. Tests: `cases.memory.slow_guest_shuts_out_other_guests`, `guest.GuestRoom.OneGuestHoldsUpNoOther`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** The slow guest is a monitor with `retry_for`, on a host with no rank and a link of 20 Mbit/s, and gets one value of 48 MiB. Each node has a guest that puts and gets 64 KiB. The budget is 512 MiB. With --paused its link is fast. It puts the value, and is stopped for 0.5 s again and again, as a process is that has used up its share of processor time. (One long pause costs the others 0.6 s.)
Promise: the manual (a slow link delays only its own calls) and docs/concepts.md (guests make the same calls).
With --control the monitor is neither slowed down nor stopped, and repeats its call all the time.

**Cause** (read): Gateway::make_room in src/guest/gateway.cpp. All guests share one room for values of 32 KiB and more, a fifteenth of the budget. One guest may take all of it, and keeps it for as long as it is heard from. Gateway::advance serves the waiting calls in one line.

**Fix.** `GuestRoom` lets a guest begin calls only below half of the room. The two other guests that hold most count no more than the new call does, and a call that finds no room holds up none behind it. A guest's lone call of up to 128 KiB always begins. The room is charged to the rank's account. See [the options](../gateway-room.md).

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** A gateway may hold two values beyond its room, where it held one. A lone guest has half as many bytes under way. A third value of over half of the room still waits for one of two such, as memory must have a bound.

**Open** for its remainder, [bug 2700](2700-slow-host-shuts-out-other-guests.md), which has the test.
