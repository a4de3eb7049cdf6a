# One slow writer made other ranks' blocks to the same primary fail

Rank: 3. Status: fixed. Tests: `cases.overload.slow_writer_shuts_out_blocks`, `sim.Room.SlowWritersDoNotHoldTheirPrimarysWindow`.

A model testing stress put 64 MiB over 50 Mbit/s. Meanwhile 37 of 43 puts of 200 KB between idle nodes failed.

**Cause.** A receiver has one window for all senders, and serves the oldest block first. The window adapted to the slow sender and stayed full, while the port was idle.

**Fix.** When one block has held the window for 250 ms, the receiver asks a waiting sender for an empty piece. If that takes under a quarter of what pieces take, the queue is at the other end, and the slow sender gets a window of its own (`transfer/pull_windows.h`).
A full window also no longer holds up blocks that use another. In the script 0 of 107 puts fail now. The simulated test has two slow writers, and fails on the old code.

| Option | Why not |
|---|---|
| Half a window for each sender | A window of under two pieces still always goes to the oldest |
| A window for each sender, or for any block that takes long | Where the receiver's port is the limit, all blocks would move a little and all be late |

The first block behind each slow writer still waits for up to 0.4 s. On a port that queues each connection apart, up to eight senders may be taken for slow, and then share it evenly.
