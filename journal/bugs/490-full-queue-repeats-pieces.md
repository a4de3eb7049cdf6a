# A full queue of small messages filled the bulk link with copies of the same pieces

Rank: 2. Status: fixed. Tests: `sim.Transfer.DroppedSmallMessagesCostNoPieces`, `flow.Policy.AFullQueueDropsMessagesAndReportsThatOnceAfterwards`.

**Found by** the simulator, with seed 510168825. It has not been seen on real processes.

**How it showed.** On narrow links, one range took no write for over 30 s after the last fault. Its primary was still sending a follower 170 MB of pieces, of a few blocks of 1 MB that had long expired.

**Cause.** A rank that is short of memory keeps its queue of small messages short, and reports a lost link every 10 ms while that is full. Each report made both ends take the pieces under way
for lost, and pull them again. But pieces use the other lane, which had lost nothing, so all the copies queued up there, ahead of the value that the range was waiting for.

**Fix.** That report has a kind of its own, `LinkLoss::kSmallQueueFull`, which the transfer of blocks ignores. All else treats it as before.

**Cost.** None.
