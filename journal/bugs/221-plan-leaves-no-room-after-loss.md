# `plan`'s memory setting left no room for the loss of a domain

Rank: 2. Status: fixed. Tests: `cases.topology.plan_leaves_no_room_after_loss`.

**Found by** reading, while fixing [the last](220-plan-ignores-uneven-blocks.md).

**How it showed.** 48 ranks in 3 domains had `plan`'s 22 MiB. After the death of one domain, 3,785 of the 32,000 planned puts ended `Full`. Without the death none did.

**Cause.** `plan` spread the lost copies evenly over the survivors. But ranges move whole, and to the closest ranks:

| Nodes, ranks a node, nodes a domain | Ranges on the fullest rank | Without domain 1 | Without node 1 | `plan` allowed for |
|---|---|---|---|---|
| 2,000, 8, 64 | 5 | 10 | 6 | 5.2 |
| 128, 8, 16 | 4 | 11 | 8 | 4.6 |
| 12, 4, 4 | 4 | 8 | 6 | 6 |

Repair passes over a rank that is full. That does not help one that took its ranges while the store was still filling.

**Fix.** `plan` now runs the placement rule without each domain and each node in turn, and sizes the budget for the fullest rank.

**What failed.** The first version took over 100 s for 128,000 ranks in two domains, as each placement searched the whole dead domain. `place` can now be told which one is down.
Spreading the ranges more evenly would be the better cure, but it changes the placement rule, on which the odds of loss rest.

**Test.** The case failed before the fix, run without `--largest-value`, which did not exist then.

**Cost.** For the brief's job the setting goes from 1,694 to 5,164 MiB with `--largest-value 8MB`, and to 7,845 MiB without. A rank still uses 1,193 MiB in a calm job.
`plan --data` takes 0.1 s for that job, and 36 s in place of 4 for the largest, of a million ranks (one run each, on a busy machine).
