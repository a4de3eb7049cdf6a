# While all ranks read blocks at full speed, a slightly weaker node's puts fail for over 30 s

Rank: 2. Status: open. Tests: `cases.overload.weak_node_cannot_put_while_all_read`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 128 ranks with hops run on 16 nodes, which share two cores. A cgroup holds one node to four fifths of an equal share, so it is not suspended. Three of its ranks put a block of 8 MiB now and then, and repeat the put until it succeeds. The same puts from other nodes take 3 to 10 s at most.
Breaks docs/guarantees.md (every key is writable within 30 s) and docs/api.md (the oldest calls go first).
--control leaves out the limit and paces the reads. --no-limit and --paced each do one of the two.

**Cause**, profiled but not traced: the node uses up its quota in every period. Two fifths of it go on sending and receiving, and a twentieth on copying, hashing and coding. So reads keep it full despite ReadShedder::declines (coding/read_shedder.cpp), and its own puts get no share and no precedence.

**Counted.** The weak node sends only about two fragments of its own puts a second, or fewer, and seven of its calls a second end without being sent. So its puts seem to wait for their node's turn, behind its reads.
Keeping a failed put's turn and scatter, as tried for [bug 2112](2112-burst-beside-repair-starves-blocks.md), did not help: none of 156 tries succeeded.

**Traced.** A put needs 4 to 6 s of that node, and lost its scatter with each try. Its rank had one place in the node's line, which each get that was served gave up.
And with a place of its own it still waited 14 to 20 s: ranks whose wake-ups were quick for a moment began gets, and any rank with a block under way counted as ahead.

**Fix.** That of bug 2112, with a place each for gets and puts. After 3.2 s a rank no longer waits for those that have passed it. See [bursts-on-busy-processors.md](../bursts-on-busy-processors.md).
Before, one put succeeded and another had no success for 30.5 s. In two runs of 150 s, 40 and 35 now succeed. The longest takes 10.2 and 15.3 s, where the other nodes' take 7.8 and 7.3.

**Cost.** The longest repeated get rose from 4.6 s to 9.7 and 15.7.

**Open.** Among the other tests, on a crowded machine, the case failed again: the weak node's puts stalled for 30 s, and a get for 34 s.

**Since then,** [uploads and the node's line](../uploads.md) have replaced that fix. The case passed two runs of two, as did the code before them.

On cores that compilers shared it then passed two runs of three. In the third a repeated get had no success for 43 s, and in another for 27 s. The weak node's puts took at most 13 s in those two, so what is left is the gets' wait.

**The gets, traced.** The long waits were on two or three keys, whose primaries were on the weak node. A few failed readers made such a block hot by their own repeats. So its primary served them all itself, and each pull ran out of time.
Now a repeat gathers for itself if its primary is short of processors, unless the block has twice as many reads as data rows (`sim.WeakPrimary.ReadersThatItHasFailedGatherForThemselves`).

| Longest repeated get, s | Before | Now |
|---|---|---|
| 12 nodes, for 45 to 70 s | 13.3, 21.9 | 5.9 |
| The case | 27 and 43, as above | 17.7, 14.1 |
| The case, with simulations on its two cores for part of the time | 43.7 | **31.7** |

**Still open.** In that last run the primary was not on the weak node, and most tries got no answer within the second that a starved caller allows.
A reader's gather is dropped unless the head comes again within 2 s, so it began anew several times. A primary's gather has only its own age in the node's line, not its call's. And blocks with small fragments always pass their primary.
