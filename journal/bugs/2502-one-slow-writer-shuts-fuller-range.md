# Where holders have little room, one writer on a slow link keeps all blocks of its size out of a range

Rank: 3. Status: fixed. Tests: `cases.overload.one_slow_writer_shuts_fuller_range`, `replication.Places.ABlockOfAnySizeFitsBesideThatOfASlowNode`.

**Found by** a model testing the core, from reading `BlockRoom`.

**How it showed.** One of eight nodes could send 4 or 10 Mbit/s, and overwrote a block of 12 or 24 MiB with `retry_for`. A healthy rank's puts of another such block in that range ended `Unavailable` for 12 to 36 s on end,
also after the slow node was suspended. That was so in 1 of 4 runs of this case, and in about a third of 20 with other sizes and speeds. In the others it ended within 13 s, probably as the slow put took a detour.
With 512 MiB or more a rank, no control showed it (14 runs). A slow link is to delay only its own calls.

**Cause.** `Primary::block_limit` falls below one such block as room shrinks, so the range had one place, which the slow block kept.

**Fix.** Beside a block of a node that lags, one other of any size fits. A node lags if its last block took over 1 s, or one under way has.
Recalling the slow block would have freed no memory, as its pieces are kept for its next try.

**Test.** The case showed the fault in 1 of 6 runs before, and in none of 30 after. Before, the healthy rank's first two or three puts failed in each of 4 more runs, and after in none of the 20 that listed them.
Single later puts still failed in some, for another cause: [bug 3440](3440-slow-keeper-closes-coders-window.md).

**Cost.** While a writer is slow, a range may have two blocks under way that are each larger than its room.
