# Two slow puts held up an urgent repair for up to 55 s

Rank: 2. Status: fixed. Tests: `cases.overload.slow_writer_blocks_repair`, `sim.Room.SlowWritersLeaveRoomForOtherBlocks`.

A model testing stress put two values of 64 MiB over 14 Mbit/s and killed two nodes. The copies went to the ranks that were receiving those puts, and did not begin until one had ended.

**Cause.** One limit of 128 MiB covered every value that was arriving, whatever its kind, and a value counted in full from its first byte.

**Fix.** Each kind has its own bound. A copy's page needs none, as the learner has made room for the whole copy and asks for one page at a time. Writes have their range's room ([room-for-blocks.md](../room-for-blocks.md)).
The old limit is left for answers and for what a hop carries, and one source gets at most half of it.

In the script every range now serves again 0.4 s after the kill. The simulated test fails on the old code, and also failed with this fix alone: a primary whose window was full of a slow sender's pieces began no other block (bug 112).
