# A lossy node can stay in if it shares its network card with healthy ones

Rank: 3. Status: open. Tests: `cases.links.lossy_node_stays_on_shared_card`, which plays the scenario `lossy_on_one_card`.

**How it shows.** All nodes use one loopback device, and one or two lose 30% of their packets beside a load of blocks. In five runs, the longest wait for a suspension was 4, 14, 28 and twice over 30 s.
In the run that was read, about 8% of the job's calls failed meanwhile. No answer was wrong. A node of 10 Mbit/s also stayed, in two of two runs.

**Cause.** Probably that a node's rate is read from its card's counters, which here count the whole job. With a card for each node, the same faults were found within 4.2 s.

**Tried again** after [detours](../detours.md) were built, which do not aim at it. It did not show in three runs of the case, whose longest waits were 4.9 to 6.4 s. Nor did it in six runs of a smaller script, which we did not keep.
