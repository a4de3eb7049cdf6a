# Where all domains' uplinks were equally slow, a mended node never returned from suspension

Rank: 2. Status: fixed. Tests: `cases.links.healthy_node_stays_out_behind_slow_uplinks`.

**Found by** a model that tried to break the fix of [bug 820](820-slow-nodes-vouch-for-each-other.md), which caused it. With three domains and uplinks of 20 Mbit/s, the node was still out after 45 s.

**Cause.** A slow control was replaced by one outside that control's domain, which could be the examiner's own. That crossed no uplink, so the suspect was far slower.

**Fix.** A replacement is in the examiner's domain only if the suspect is.

**Test.** The case fails before the fix.

**Cost.** With few domains there are fewer controls to try, so a slow node passes more easily.

**Left.** At 5 Mbit/s the tester also saw a node stay out before bug 820's fix. That is a [lead](../leads.md).
