# After 5% of the nodes die, a burst of one block a rank stores next to nothing for over 30 s

Rank: 2. Status: open. Tests: `cases.overload.burst_beside_repair_starves_blocks`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 240 ranks on 40 nodes share two cores, which their small calls keep about half busy. Two nodes are killed, and each survivor rewrites one block of 4 to 8 MiB, repeating its put until it succeeds. Before the small calls began, the same blocks were stored in about 10 s, by 24 ranks at a time.
Breaks docs/guarantees.md (every key is writable within 30 s) and docs/guarantees.md (retries make no storm).
--control leaves out the deaths and the burst, and --no-deaths only the deaths.

**Cause**, profiled and read, but not traced: some 14,000 tries fail, and keep the cores full. A quarter of the time goes on copying, hashing, coding and page faults, and the rest on messages and the loop. Nothing bounds the blocks under way across nodes: NodeTurns::must_wait leaves every node a turn, and a repeat neither rests (CallGate::permit_pulled) nor pauses (BlockWindow::take). The deaths are not needed.
