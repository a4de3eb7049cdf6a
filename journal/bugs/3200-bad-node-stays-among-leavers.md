# While leavers serve on, no slow or lossy node is suspended, and puts of blocks keep failing

Rank: 2. Status: fixed. Tests: `cases.links.bad_node_stays_among_leavers`.

**Found by** a model testing the fix of bug 2722.

**How it showed.** One of six ranks crashed. Three left, and served on. One of those then got no large packets. After 31 s, 10 of 12 puts of 200 KB still failed, in 3 of 3 runs.
Both controls passed, and so did 1a94ae0c. The log said that "ranges could not serve without it", though four sound nodes ran.
It was the same with 30% loss, with a link of 2 Mbit/s, and in a job of eight (one run each). The promise: such a node is suspended within seconds, unless it is needed.

**Cause** (read, not proved by a fix). New with 935a1553. `Disputes::harm_of` gives `kOutage` if the ranks that would be up and are not leaving cannot meet the floor.
Where they cannot meet it anyway, that holds for every node, even a leaver's that no range needs. A detour does not help, as the fault is in the node's own port.

**Fix.** That rule now holds only if the suspension itself would leave too few ranks that stay.

**Test.** The case passes now, also with `--control`.

**Cost.** None is known.
