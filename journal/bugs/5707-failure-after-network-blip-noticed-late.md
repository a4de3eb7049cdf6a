# A node that falls silent just after a short outage of the switch is noticed seconds late

Rank: 3. Status: open. Tests: `cases.links.failure_after_network_blip_noticed_late`.

**Found by** a model testing the core on real processes, at f119590d.

**How it shows.** A switch passes nothing for 1.3 s. Half a second later a node freezes. It is suspended after 4 to 10 s, and not after 0.3 to 0.6 s. The case asks for over 5 s in one of three tries, so it can miss the fault: one run on a crowded core had 4.6, 1.0 and 1.0 s.

**Promise.** A silent node is suspended within 0.6 s. The manual excepts only a node that has just been slow.

**Cause** (read). Answers that waited for the outage to end count as round trips (`Congestion::note`), so the slack rises to 2 s. `Suspicions::judge` keeps the highest slack that it has seen, though the network is prompt again, and waits 5 to 12 times that long.
