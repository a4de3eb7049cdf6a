# A block filled a slow path, which then seemed cut

Rank: 3. Status: open. Tests: `sim.Seeds/NarrowPath.IsNotFilledByAWindowThatOtherPathsKeepLarge`, `cases.links.slow_path_stalls_small_calls_again_and_again`.

**Found by** the test of [bug 603](603-slow-path-stalls-ranges.md), which allows one stall of over 2 s. It saw two in 5 of 25 runs, the second of 4 to 9 s. The test is unchanged.

**Cause.** A receiver pulls from all other nodes under one window. Fast senders had grown it to megabytes, so it asked for a whole block of 4 MB over a path of 10 Mbit/s.
Small packets waited 3 s behind that. At times it passed for a cut, and one end was suspended.

**Fix** (`transfer/path_limits`). A sender may owe two pieces, which is 544 KiB, or what it has just shown that it delivers in about 0.15 s.

| Option | Verdict |
|---|---|
| Remember a slow sender's own window through a suspension | The first plan. Not built, as each path's first block would still fill it, and repair uses new paths |
| Wait longer before calling a path cut | Not built. Small calls would still wait 3 s, and real cuts would last longer |
| One limit for all ranks of the sending node | Not built. One paused rank would hold up the blocks of the others |
| **A limit for each sender, which grows as it delivers** | Chosen. Two pieces are more than a round trip of a fast link, so that stays busy |

| Runs, about three at a time on one core | Before | After |
|---|---|---|
| The test, 10 runs: those with a stall of over 2 s | 4, and one of them failed | 0 |
| The same: the path's longest queue, sampled four times a second | 0.3 to 3.8 MB | 0.2 MB, and once 0.76 |
| Fast blocks until 0.2 s before the path slows, 6 runs: those with such a stall | 1 | 0 |
| Fast blocks until the moment that it slows, 10 runs | 10 | **8** |
| Simulated, with blocks for nine keys, 10 seeds: the longest stall | 3.7 to 6.2 s | 0.5 to 1.5 s |
| The same: small calls that failed | 85 to 148 | 0 |

Another 15 runs of the test on the merged code had no stall of over 2 s either.

**Cost.** Calls a second of 8 ranks on loopback, in alternating runs of 1.2 s:

| | Before | After |
|---|---|---|
| Puts of 1 MiB: the median and range of nine | 2,288; 2,094 to 2,407 | 2,284; 1,705 to 2,370 |
| Gets of 1 MiB | 6,811, 7,652, 7,627 | 8,044, 7,544, 7,676 |
| Puts of 8 MiB | 354, 338, 333 | 330, 349, 346 |
| Gets of 8 MiB | 996, 977, 1,108 | 981, 985, 985 |

**Wrong guesses.** We blamed crowded cores. But four runs at once on one core had no stall, probably as their windows never grew.
We also took the second stall for a second full queue. In the one failing run that was sampled, that path's queue stayed short after the node's return. That stall was not traced.

**What is left.** A path that slows down within about 0.1 s of carrying blocks still gets one full window. The limit is for a pair of ranks, so many pairs on one slow path add up.

**Open,** for a path that slows while it carries blocks between busy or distant ranks: see bug 2117 and its case.
