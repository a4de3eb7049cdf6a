# A machine of half speed is suspended if its queue is short

Rank: 3. Status: fixed. Test: `sim.Seeds/BadLinks.AMachineWhoseVeryShortQueueOverflowsStays`.

**How it showed.** In the simulator, a machine passes half as many packets as the others, which is fewer than its load needs. With a queue of 10 ms it is suspended in 30 of 30 seeds, and with 20 ms in 5 of 30.
Only a node that does under a third should be. Nothing is lost.

**Cause.** It drops a tenth of its packets, so it is [judged as a lossy node](../lossy-nodes.md#left-open), by its bytes a second. Its limit is packets.

**Fix.** The packets of a port that is always full, and loses only on the way in, count at their full size. It stays in 16 of 16 seeds. [overflow-or-loss.md](../overflow-or-loss.md) has the options and the cost.

**With a queue of 20 ms** it was also suspended by another way, in 2 of 24 seeds. Two of TCP's timeouts in a survey passed for a node that keeps stalling, which no limit on packets excuses.
Stalls no longer count so on a path that loses packets. `sim.Seeds/BadLinks.AMachineWhoseShortQueueOverflowsStays` covers that.
