# A killed guest's put keeps its gateway's room while its range is down, which shuts out the other guests

Rank: 2. Status: fixed. Tests: `cases.memory.dead_guests_call_keeps_gateways_room`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** A guest with `retry_for` puts 48 MiB just as all the holders of its key are paused, and is then killed. Another guest puts and gets 64 KiB under a key that the gateway's own calls reach.
Promise: docs/concepts.md (guests crash at no risk), the manual (a guest that has stopped gives up its memory).
With --control the same ranks are paused and the guest is killed, but its put has 8 bytes.

**Cause** (read): Gateway::submit in src/guest/gateway.cpp adds a call's bytes to large_bytes_ until the call ends. Gateway::dismiss cancels only waits, so a call with retry_for runs on with no caller. Gateway::make_room sees only moving_bytes, and so finds nobody to take the room from.

**Fix.** The gateway stops the writes of a guest that has gone or is silent; see [bug 2304](2304-dead-guests-put-overwrites-its-restart.md). The case then passed in 1 of 1 runs.

**Cost.** None beyond that fix's.
