# In a storm of suspensions, a job rewrites over 1 GB of blocks that lack nothing

Rank: 3. Status: fixed. Tests: `sim.LastingQueue.MakesNoRewriteOfAFreezeThatLeavesOneSpareRow`.

**Found by** the scoreboard's `sim-storm-blocks`, after [repair](../repair.md) was changed. Over three seeds, the median rose from 104 MB to 1,344, and the worst from 342 to 2,126. The longest stall of a block rose from 0.9 s to 3.8.

**Cause.** With a chassis cut off, a freeze left blocks one spare row for a moment. Those waited for no turn, so every range began a rewrite. `Rewrites::fail_in_turn` was suspected, wrongly.

**Fix.** Such a block keeps to the budget for the first second of the silence.

| Simulated, for seeds 1, 2 and 3 | Repair, MB | Longest stall of a block, s |
|---|---|---|
| With the fault | 1,751; 677; not run | 1.6; 1.0; not run |
| Without `fail_in_turn` | 1,713; 677; not run | 1.6; 1.0; not run |
| Fixed | 356; 85; 45 | 1.3; 1.0; 0.6 |

A wait of 2 s gained nothing more. What is left is for blocks that had no spare row at all.
