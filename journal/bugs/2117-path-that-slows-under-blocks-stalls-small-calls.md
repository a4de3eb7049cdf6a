# A path that slows while it carries blocks stops the small calls of its ranges for many seconds

Rank: 3. Status: open. Tests: `cases.overload.path_that_slows_under_blocks_stalls_small_calls`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** Nine nodes in three domains keep three copies. One rank puts blocks of 8 MB at full speed, from three threads. The path between the key's first two holders then falls to 10 Mbit/s, at the switch, which keeps Linux's usual queue of 1,000 packets. Another rank repeats calls of 16 bytes. Much depends on what is under way at that instant, so the path is slowed up to five times.
Breaks docs/api.md (small calls pass large ones) and the manual (a slow link delays only its own calls).
--control slows nothing.

**Cause**, the queue measured and the rest read: PathLimits::allows (transfer/path_limits.cpp) lets a sender owe what it has just delivered at full speed. So 3 to 4 MB enter the path's queue, and more follow from the socket. Small packets wait behind them. Neither node can be suspended, and small calls are not routed around. With a queue of only 160 KB there was no stall.
