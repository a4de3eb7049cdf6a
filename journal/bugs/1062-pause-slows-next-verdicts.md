# After a pause, the next failures are noticed seconds late

Rank: 3. Status: fixed. Tests: `membership.DetectorTargets.HoldJustAfterAPausedNodeHasReturned`.

This run stalled for 2.7 s, with 7,674 errors:

```sh
holdfast chaos --nodes 10 --ranks-per-node 3 --nodes-per-domain 2 --copies 5 --blocks 0 --ledger 20 --rate 300 --seconds 8 --seed 3 \
  --fault pause:random=1@1+1 --fault pause:rank=4@2.5+1 --fault partition:domain=2@4+1.5 --fault kill:rank=7@6+1.5
```

**Cause.** A node that woke from a pause of 1 s answered all its probes at once. Both ends took that second for congestion: one answer can only double the estimate, but there were many.
So the second pause was never acted on, and its late rounds taught every primary the same. A verdict waits three times that long where a node has under four ranks, so half of the chassis that was cut off stayed in.

**Fix.** An answer from a suspended rank is no measure of the network, and a rank that returns forgets its own delays. The run then stalled for 0.30 s, with no error.

**What is left.** A pause that ends before it is acted on still counts as congestion, for up to 6 s.
