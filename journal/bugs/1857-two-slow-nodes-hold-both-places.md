# Two slow nodes kept all other writers of blocks out of a range

Rank: 3. Status: fixed. Tests: `sim.SlowPair.LeavesAPlaceForAHealthyWriter`, `replication.Places.TwoBlocksThatStopLeaveTheNextPutTimeToSucceed`, and the scenario `coded_crowded_key`.

**Found by** a model that checked [the limit of two writing nodes](../crowded-crews.md) from outside. Two of 12 nodes kept putting 8 MiB on one key, and then failed. The ten others each put 256 KiB there.
These are the seconds until the last had done so, in three runs on shared cores. No promise was broken.

| The two nodes are | With no limit | With the limit | Now |
|---|---|---|---|
| Healthy | 0.06, 0.08, 0.16 | 0.37, 0.15, 0.40 | 0.32, 0.15, 0.27 |
| Dead | 0.08, 0.08, 0.20 | 0.13, 0.14, 0.18 | 0.20, 0.16, 0.15 |
| Paused | 0.20, 0.29, 0.30 | 1.68, 0.36, 0.37 | 0.38, 0.43, 0.36 |
| Cut off | 0.17, 0.28, 0.25 | 1.38, 1.64, 0.38 | 1.40, 1.67, 0.37 |
| Slowed from 400 to 20 Mbit/s | 0.24, 0.26, 0.23 | **6.4, 9.5,** 0.82 | 1.89, 0.30, 0.66 |

**Cause.** Each slow block kept its place until its deadline, and that node's next block soon had it again.

**Fix.** Nodes whose last block was slow share one place, as they already share half of the memory. So where all nodes are slow, those that come back to a range within 30 s write there one at a time.

**The second fix.** A node counts as slow only once a block of its has ended. Two that failed together in the middle of their blocks could thus hold up the range's other blocks for one deadline.
A block now loses its turn after 0.8 s ([places-by-age.md](../places-by-age.md)). The table predates that.
