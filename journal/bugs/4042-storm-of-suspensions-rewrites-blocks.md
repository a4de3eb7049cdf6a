# In a storm of suspensions, a job rewrites over 1 GB of blocks that lack nothing

Rank: 3. Status: open. Tests: none; the scoreboard's `sim-storm-blocks` measures it.

**Found by** the scoreboard, after [repair](../repair.md) was changed. All figures are simulated, as the median and the worst of three seeds.

| | Repair, MB | Longest stall of a block, s |
|---|---|---|
| Release 0.6.0 | 5,872 (6,192) | 1.0 (1.2) |
| Just before that change | 104 (342) | 0.9 (0.9) |
| With it | 1,344 (2,126) | 1.0 (3.8) |

**Cause.** Not traced. The likeliest is `Rewrites::fail_in_turn`, which takes an overload's successive suspensions for a rolling loss.
Or it is that blocks which two more crashes could lose no longer wait for a turn. No cure has been tried.
