# Guests that fill their link keep leaving healthy gateways, and their puts fail

Rank: 2. Status: fixed. Tests: `cases.guests.guests_on_full_link_keep_moving`.

**Found by** a model testing the clients and connectors.

**How it showed.** On one host with 20 Mbit/s, 24 guests each put 512 KiB, which the link carries in 5 s. After 20 s of `retry_for`, 9 to 19 puts had failed, and the guests had dialed 600 to 1,000 times
(3 of 3 runs; 0 of 2 if one guest put all 24). Gets took the link's time. With 64 guests on 100 Mbit/s, puts of 1 MiB took 13 to 19 s instead of 5.4. A lone guest on 1 Mbit/s fails too.
It also shows at 1a94ae0c. The manual says that with `retry_for` "a burst simply takes as long as the links need".

**Cause** (read). `Guest::watch_gateway` gives a gateway up once an echo has had no answer for 0.6 s, though that echo still waits behind the guest's own block, and TCP is making progress.
The put begins from nothing at the next gateway. Meanwhile up to four parted sockets go on sending their old bytes, which fills the link further.

**Fix.** A gateway's silence counts from when the echo last advanced: its host has acknowledged more of the bytes before the echo, but not yet the echo.
An echo that arrives, or a link that carries nothing, is judged as before.

**Test.** Before the fix, 20 of the 24 puts failed, after 1,055 dials. After it, none failed in 8 runs, which took 5.3 to 6.3 s with no dial. A lone guest on 1 Mbit/s failed before, and now takes 3.8 s.

**Cost.** One `ioctl` every 0.2 s while calls are under way. A paused gateway is given up later by as long as its kernel takes to receive what was before the echo.
