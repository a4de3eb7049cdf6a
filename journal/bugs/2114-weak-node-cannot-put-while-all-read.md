# While all ranks read blocks at full speed, a slightly weaker node's puts fail for over 30 s

Rank: 2. Status: open. Tests: `cases.overload.weak_node_cannot_put_while_all_read`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 128 ranks with hops run on 16 nodes, which share two cores. A cgroup holds one node to four fifths of an equal share, so it is not suspended. Three of its ranks put a block of 8 MiB now and then, and repeat the put until it succeeds. The same puts from other nodes take 3 to 10 s at most.
Breaks docs/guarantees.md (every key is writable within 30 s) and docs/api.md (the oldest calls go first).
--control leaves out the limit and paces the reads. --no-limit and --paced each do one of the two.

**Cause**, profiled but not traced: the node uses up its quota in every period. Two fifths of it go on sending and receiving, and a twentieth on copying, hashing and coding. So reads keep it full despite ReadShedder::declines (coding/read_shedder.cpp), and its own puts get no share and no precedence.

**Counted.** The weak node sends only about two fragments of its own puts a second, or fewer, and seven of its calls a second end without being sent. So its puts seem to wait for their node's turn, behind its reads.
Keeping a failed put's turn and scatter, as tried for [bug 2112](2112-burst-beside-repair-starves-blocks.md), did not help: none of 156 tries succeeded.
