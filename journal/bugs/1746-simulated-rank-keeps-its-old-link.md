# A simulated rank that restarted on another node kept its old node's link

Rank: 3, in the simulator only. Status: fixed. Test: `sim.Network.ARankThatRestartsElsewhereUsesTheLinkOfItsNewNode`.

**Found by** seeds 2×10^15+10033224 and +10070782. A healthy rank was still suspended 120 s after all faults had healed.

**Cause.** A moved rank reached its former node at 20 to 40 GB/s, as their traffic crossed no port. An examiner took that for the usual speed between two nodes,
and failed a rank that it reached at the links' 3 GB/s. Three of the traced seeds of [bug 1741](1741-one-examiner-keeps-a-rank-out.md) had this cause too. We should have mended the simulator then.

**Fix.** A process uses the port of the node that it runs on, and each spare has its own.

That changes a seed's whole schedule, so its passing proves little. We also gave the first seed the right ports only from 20 s on, when the rank was already stuck. It returned at 31.8 s.
