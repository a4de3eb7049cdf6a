# A node that lost the packets that it sent was not suspended for that

Rank: 3. Status: fixed. Tests: `cases.links.node_that_loses_what_it_sends_stays`, `sim.Seeds/BadLinks.NodesThatLoseAThirdOfWhatTheySendLeave`, `sim.Seeds/BadLinks.NoNodeIsBlamedForTheLossOfAWholeNetwork`.

A model that tried to break the fix of bug 110 had two nodes of 12 lose 30% of what they send. They stayed in for all of 30 s, and repeated puts waited up to 12 s.

**Cause.** A rank counts only what it has to resend itself. Such a node's peers lose only acknowledgements, and it has no clean link of its own as a control.

**Fix.** A rank that has no clean link, and has resent a fifth of all its packets for 2 s, tells its peers. Each asks its other peers whether their packets arrive, and complains if they do.
The nodes then stayed in for 4 to 5 s at most, and puts waited up to 3.4 s.

| Tried | Result |
|---|---|
| A flag in heartbeats | Not built: they reach too few nodes to make two accusers |
| Complaining while a lossy report holds and clean ones have come | When a whole simulated network recovered, up to 8 of 16 nodes went. A report is now judged only as it arrives |
| A quarter, for each link or for all | It passed in the simulator, but real nodes stayed for up to 15 s: Linux joins lost packets as it resends them, so 30% counts as 24% |

A complaint on a rank's own count now also begins only while the link still loses. Without that, a network's recovery got a node suspended in 5 of 160 simulated seeds; now in none.

**The case was changed.** It looked once, after 12 s, but a lossy node may return for a few seconds. It now fails if one is in for 12 s on end, at any time in 30 s.

**Cost.** A few small messages a second while a node is lossy.
