# A path that slows while it carries blocks stops the small calls of its ranges for many seconds

Rank: 3. Status: open. Tests: `cases.overload.path_that_slows_under_blocks_stalls_small_calls`, `transfer.PathLimit.GrowsNoFurtherThanKeepsThePathBusy`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** Nine nodes in three domains keep three copies. One rank puts blocks of 8 MB at full speed, from three threads. The path between the key's first two holders then falls to 10 Mbit/s, at the switch, which keeps Linux's usual queue of 1,000 packets. Another rank repeats calls of 16 bytes. Much depends on what is under way at that instant, so the path is slowed up to five times.
Breaks docs/api.md (small calls pass large ones) and the manual (a slow link delays only its own calls).
--control slows nothing.

**Cause**, the queue measured and the rest read: PathLimits::allows (transfer/path_limits.cpp) lets a sender owe what it has just delivered at full speed. So 3 to 4 MB enter the path's queue, and more follow from the socket. Small packets wait behind them. Neither node can be suspended, and small calls are not routed around. With a queue of only 160 KB there was no stall.

**Fix,** for short paths and processors with time to spare. A sender could owe what it delivers in 0.15 s, though a round trip's worth keeps its path busy. It may now owe what it delivers in about six round trips, or two pieces.
The round trip is the kernel's least, plus this rank's wait for a processor beyond 4 ms. Or it is the sender's quickest answer less 1 ms, if that is longer.

| One run each | The path's longest queue | The longest stall |
|---|---|---|
| Before, on two cores | 3.6 MB | 3.7 s |
| A first form, on two cores | 0.3 MB | 0.59 s |
| As built, on four | 0.5 MB | 0.58 s |
| As built, on two cores of a more crowded machine | 3.6 MB | **4.1 s** |

The first form knew only the kernel's round trip. `sim.LateBlock.AFollowerThatIsAViewBehindStillPassesItOn` then failed, as one of its paths is 20 ms longer.

**What is left.** Where ranks wait for processors, or the path is long, a sender needs megabytes under way, and those still enter the queue. That is the likely cause of the last row, which was not traced.
A lower limit there would make large blocks late. Small calls would have to go round a path that is slow, as they do round one that is cut.

**Cost.** Calls of 8 MiB a second, by 8 ranks on loopback and four cores of a crowded machine, in alternating runs of 1.5 s. The later build has many other changes too, so the loss may not be this one's.

| | At a9ccf916 | With this fix |
|---|---|---|
| Puts | 201, 216, 228 | 197, 207, 198 |
| Gets | 557, 571, 693 | 495, 512, 542 |
