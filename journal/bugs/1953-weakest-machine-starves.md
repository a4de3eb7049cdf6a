# The weakest machine's own blocks starved while all ranks read

Rank: 2. Status: open. Tests: `sim.WeakKeeper.ItsOwnPutsGetThroughWhileAllOthersRead`, `cases.overload.weak_node_cannot_put_while_all_read`.

4,096 ranks on 128 machines audited 1 TB as fast as they could. One machine was 95% busy throughout, of which its host took 15 points. It sent 140 MB/s of fragments to readers, and took in 27.
Three of its ranks repeated a put for 120 s without success. No answer was wrong.

**Cause.** A reader replaces a late fragment by a parity row, and goes on at full speed. The keeper still sends what was pulled. So its load does not fall when it is behind, and its queue only grows.
The reader then avoids that keeper for 2 s, but in a large job it would not have met it again so soon. The weak node's own windows see the queue, and close.
The simulator shows this with a slow link. The real machine lacked processor time, so that it had the same cause is an inference.

**Fix.** A reader tells the keeper that it passes over. The keeper then declines a share of the reads for which the reader has another row (`ReadShedder`). A declined reader tries that other row,
and comes back and insists if it must. So a decline costs a round trip and some decoding, and never fails a get. A job that is slow everywhere declines little, as lateness is judged against the other keepers.

Simulated, one run each: 256 ranks on 16 nodes of 400 Mbit/s get blocks of 1 MiB for 8 s. One node has half the speed, and three of its ranks put blocks of 2 MiB.

| Half of the reads are declined while this share is passed over | The weak node's puts: done, failed | The others' gets: done, failed |
|---|---|---|
| Never | 0, 12 | 4,117, 139 |
| Never, and the node is not slow | 6, 10 | 5,390, 40 |
| 1 in 8, counting eight more as served | 6, 11 | 5,281, 37 |
| 1 in 8 | 13, 8 | 5,296, 22 |
| **1 in 32** | 39, 0 | 5,267, 6 |
| The same, and the node is not slow | 21, 3 | 5,402, 8 |

We had feared that busy processors would make all keepers decline. 64 real ranks on three cores got 1,323, 1,350 and 1,484 blocks a second without the rule, and 1,363, 1,426 and 1,293 with it, in turn.
Their p99 was 0.38 to 0.44 s, and 0.42 to 0.47.

| Not built | Why |
|---|---|
| Readers avoid the whole node, or for longer | Each of thousands of readers still has to find out for itself |
| The keeper declines by the length of its own queue | It cannot see a queue in the network, or whether the other keepers are as slow |
| A window for the keeper's pieces | It needs an answer to each piece, and messages are most of a fragment's cost |

A node that lacks processor time had a second cause, which is [bug 2114](2114-weak-node-cannot-put-while-all-read.md). The job of 128 machines has not been run again.

**Open** for as long as bug 2114 is, whose case it shares.

**Rank.** It was filed as 3, but it is one outage with bug 2114.
