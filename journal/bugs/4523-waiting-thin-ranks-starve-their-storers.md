# With hundreds of ranks a core, thin ranks that wait keep an overload going

Rank: 2. Status: open. Tests: `cases.thin.waiting_thin_rank_keeps_waking`.

**Found by** `holdfast chaos` with 8 nodes of 128 on one machine. [The entry](../thin-ranks.md#a-second-reading) has the runs.

**How it shows.** After one burst most calls fail until the load ends, and P4 and P5 are broken, though the calm load had taken only 71% of the cores. It needs over about 250 ranks a core, and storers that share those cores.

**Cause** (measured). Nothing spins. A thread that waits wakes 10 times a second, to notice an interruption or `pthread_cancel`. Its rank wakes 10 times more, to send echoes and read their answers.
Once 960 thin ranks wait in two threads each, that and their retries take 2.2 of 3 cores. The kernel serves such light threads first, so the storers get 0.7 of a core where they need 1.7, and the calls go on waiting.

**Not tried.** Echoes that slow down under load would save only a part. The rest needs waits that sleep until they are cancelled or signalled. The test shows the cause, as the overload takes 1,024 processes.

**Rank.** It was filed as 3, but most calls fail until the load ends.
