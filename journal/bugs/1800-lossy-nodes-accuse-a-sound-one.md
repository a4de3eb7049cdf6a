# 1800: Two lossy nodes had a sound one suspended

Rank: 3. Status: fixed. Test: `LossyPaths.TwoLossyNodesCannotHaveASoundOneSuspended`.

**Found by** seed 3 of `BadLinks.NodesThatLoseAThirdOfTheirPacketsLeaveThoughARangeMustBeCopied`, after a change to the timing of heartbeats and surveys. It was the only one of 48.

**How it shows.** Three nodes lose 35% of their packets. The council suspends a fourth, healthy one with the first of them, "as many packets are lost".

**Cause.** All of a lossy node's paths lose packets, and one may stand out by chance. Two such nodes picked the same peer, and two accusers were enough.
The council already had three and seven complaints against those accusers, and did not weigh them.

**Fix.** A node that several domains call slow has no say against a node with fewer accusers. The node with the most accusers keeps them all, so some node can always go.
If the two wrong complaints arrive before any right one, the council still cannot tell.
