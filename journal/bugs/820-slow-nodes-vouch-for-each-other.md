# Two slow nodes vouched for each other, and large puts kept failing

Rank: 2. Status: fixed. Tests: `cases.links.two_slow_nodes_vouch_for_each_other`, `cases.links.two_slow_nodes_keep_returning`, `BadLinks.ASlowNodeDoesNotReturnForBeingAsFastAsAnotherSlowOne`, `BadLinks.ANodeReturnsWhereAllLinksAreEquallySlow`.

**Found by** a model testing the core.

**How it showed.** Two of 8 nodes had 10 Mbit/s, with four copies. One was suspended and returned 5 to 37 s later, still slow, again and again. Its places were never given away, so ranges
could not do without the other. In 110 s, 55 of 142 puts of 4 MB failed.

**Cause.** The test for a return compares the node with one control, chosen at random, and passed it if that was slow or silent. The rank asks every 2 s, and one pass is enough.

**Fix.** If the rank was suspended for a bad path, a slow control is replaced by one on another node, in another domain if possible, and the step is repeated. The rank passes without a measure only
after four slow controls, or all that there are. In the same job both nodes were then out after 45 s, and none of 563 puts failed in the next minute. The second still waits until the first one's ranges are copied.

**Cost.** Where all links are slow or full, such a return takes up to three more steps, of at most 0.6 s and two probes each.

**What failed.** Probing only the new control. With the examiner's port to itself it seemed prompt, the probe grew too large for the network, and at 50 Mbit/s everywhere a healthy node stayed out.

**It caused** [bug 821](821-slow-uplinks-keep-node-out.md).

**What was left.** A slow node still passes if its examiner is slow too, or on one slow control if it was suspended for silence. It must then be found again.
The tester's own scenario showed a return in 1 of 6 runs on a busy machine, where it had in 7 of 7.
With 4 to 16 simulated nodes and all links at one rate from 2 to 1,000 Mbit/s, all were up within 5 s of the fault's end. At 0.5 to 1 Mbit/s some rank was suspended 30 s later in 12 of 27 runs, and in 9 without the fix.

**Second fix.** A return takes the test that found the node slow, against the fastest of four controls, and two examiners must both pass it ([slow-nodes.md](../slow-nodes.md)).
The second slow node no longer waits 30 s for the first one's places.
