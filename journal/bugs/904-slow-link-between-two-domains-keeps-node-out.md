# With two domains and a slow link between them, a mended node did not return from suspension

Rank: 2. Status: fixed. Tests: `cases.links.healthy_node_stays_out_of_two_domains`.

**Found by** a model that tried to break the fix of [bug 821](821-slow-uplinks-keep-node-out.md), which left this variant. At 20 Mbit/s the node was still out after 30 s.

**Cause.** The first control of a test is chosen outside the suspect's domain. With two domains that is the examiner's own, so it crossed no uplink, and the suspect was far slower.

**Fix.** A suspended rank in another domain is compared with a control outside the examiner's, if one is up.

**Test.** The case fails before the fix.

**Cost.** Where such a link is overloaded, its nodes return sooner and are suspended more often. With 8 nodes and puts of 1 MB for 125 s, four runs had 17 to 22 suspensions, against 11 to 14 before.
95 of 312 puts succeeded, against 105 of 307. With puts of 300 kB, which the link can carry, neither had a suspension or an error.
A single slow node can also return too early, which is [bug 910](910-slow-node-of-two-domains-returns-while-slow.md).
