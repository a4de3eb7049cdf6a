# A burst of blocks on processors that cannot finish one in time

[uploads.md](uploads.md) has since replaced most of these rules.

Continues [busy-processors.md](busy-processors.md). The loads are those of [bug 2112](bugs/2112-burst-beside-repair-starves-blocks.md), a burst of 228 blocks, and [bug 2114](bugs/2114-weak-node-cannot-put-while-all-read.md), a weak node.

## The problem

With one block under way on each of 38 nodes that share two cores, a block takes 4 to 8 s. A try has 1 s. So nothing ended, and all the time went on work that was thrown away.

| Waste | Rule |
|---|---|
| A scatter ended with its try, and its keepers dropped their parts of fragments | It goes on, and the repeat takes it over: for 10 s on busy processors, and otherwise for 2 s if it was a repeat already. A rank keeps two |
| The node's turn then passed to another rank | A turn outlasts failed tries, for 3.2 s, or 15 s once a scatter has gone on. A block that is stuck must not hold its node for long |
| 190 ranks copied and hashed 6 MB each second, only to wait for a turn | After a put was turned away, its rank stays in line, and callers wait before they copy. They also wait while the scatter goes on |
| A try that began late ended `Unknown`, and its repeat did all again | A caller that has waited 0.2 s for the turn leaves it to its next try. A coder keeps a result for the repeat, if under two round trips are left |
| Keepers that waited for a processor were given up, and the primary began anew | The coder's patience grows with its own wait for a processor |
| On the weak node, each get that was served sent its rank's put to the end of the line | Gets and puts have a place each |
| Each rank judges the shortage for itself, so some always began a get. The oldest put waited 14 to 20 s for them | After 3.2 s, a rank no longer waits for those that have passed it |

## What each gained

One run each, on two cores of a crowded machine. The first column says how fast that was at the time: 24 ranks at a time stored the same blocks, with no small calls. Rows marked † were built with `-O1`.
All but the first ran without the case's check for spare processor time, which counts other programs' idle-priority work too.

| Quiet, s | Rules | Stored, of 228 | In, s | Small calls that failed |
|---|---|---|---|---|
| 13 | None | 0 | 73 | 37,411 |
| 15 | Scatters go on for 2 s, a turn lasts ten tries, and callers wait for it | 73 | 48 | 1,294 |
| 14 | Scatters go on for 10 s, and callers wait for them | 228 | 47 | 540 |
| 11 † | Also the two rules against `Unknown`, and the patience | 228 | 38 | 206 |
| 16 † | Turns are bounded in time | 165 | 51 | 1,006 |
| 15 † | A scatter counts as going on while its order still stands | 228 | 31 | 139 |

The fifth row was a mistake of mine. An order ends later than its put, by the time that it took to come. So the gate saw no scatter going on, let the repeat be copied at once, and ended the turn after 3.2 s.
In the third row 3.2 GB of fragments were sent for 1.4 GB of blocks, and 127 writes, small ones among them, were settled as done after they had ended `Unknown`.

| Not built | Why |
|---|---|
| A bound on the blocks under way in the whole job | It needs a coordinator, or rests by chance. Nodes with processors of their own would rest for nothing, and with no work lost, one block for each node is a bound |
| Finding a repeat without copying it | Only its bytes show that it is one, and hashing them costs more than the copy |

## What it costs

All of this applies only while wake-ups take over 4 ms, but for the 2 s of a repeat's scatter.

- After a block's put has failed, the rank's next ones may end `Unavailable` within 0.8 s without being tried, until its turn has come or the scatter has ended. Puts with `retry_for` are not turned away.
- A caller that does not repeat has paid for a scatter that nobody takes over. Up to two blocks and their parity stay in memory meanwhile.
- A rank that is paused during its turn holds up its node's blocks for 2 s instead of 1.2.
