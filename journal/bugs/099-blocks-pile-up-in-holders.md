# Blocks that waited for a follower, or had lost a race, grew all holders of a range without bound

Rank: 1. Status: fixed. Tests: `cases.memory.losing_put_ifs_fill_memory`, `cases.memory.staged_blocks_unbounded`, `cases.memory.staged_blocks_and_one_crash_lose_keys`, `sim.Room.BlocksDoNotPileUpWhileOneFollowerLags`, `replication.OneRank.AFollowerKeepsNoValueOfAWriteThatHasLostARace`.

Models testing the core and stress found it twice. Two ranks that raced `put_if` on 8 MB took each follower past 1 GiB. With one slower follower, 28 writers grew the other
holders by 500 to 1,500 MiB. Under a cgroup the kernel killed three of four holders, and one crash then lost keys.

**Causes.** The receiver bounded only values that were still arriving; a whole one moved to `Staging` or `Follower::staged_`, and the next was pulled. And a loser's
small `Conflict` entry overtook its value, which the follower then kept for 10 to 20 s, as it looked for the write only among committed records.

**Fix.** A block holds a place in its range's `BlockRoom` from before its first byte until its write has committed or been given up. The place is a ticket that travels with the request,
so no path can forget to give it back. [room-for-blocks.md](../room-for-blocks.md) has the options. A follower also refuses a value whose entry is in the matched part of its tail, and drops one that its origin has released.
Only the matched part counts: a new primary may decide the write anew, and would wait for ever for a follower that refused the value.

Both unit tests fail on the old code. In the scripts the holders now grow by 31 to 39 MiB, and by 64 to 96 MiB.

**Cost.** Blocks beyond a range's room wait at their origins. The bound has a term of one largest value for each range that a rank holds; the design note says why.
