# A block fills a slow path, again after the node returns

Rank: 3. Status: open. Tests: `cases.links.slow_path_stalls_small_calls_again_and_again`.

The test of [bug 603](603-slow-path-stalls-ranges.md) allows one stall of over 2 s. On crowded cores it saw two in 5 of 25 runs, the second of 4 to 9 s. Its limits are unchanged.

**Likely cause,** from three runs' logs. The first block enters the slow path's queue whole, and small packets wait 3.2 s behind it. That looks like a cut, so the node is suspended.
It returns 3 s later, and the next block does the same. A fix needs a window for each path that outlasts a suspension.
