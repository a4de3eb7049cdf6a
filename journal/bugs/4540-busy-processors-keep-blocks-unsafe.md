# On busy processors, unsafe blocks waited for minutes again

Rank: 2. Status: fixed. Tests: `sim.UnsafeCrews.DoNotWaitForIdleProcessors`.

**Found by** a model testing the fix of [bug 4220](4220-unsafe-blocks-take-down-survivors.md), which brought [bug 4043](4043-lasting-queue-keeps-blocks-unsafe.md) back. It was in no release.

**How it showed.** Simulated: 130 ranks wait 20 to 60 ms for each wake-up, and one of five domains is killed. Of 650 blocks, 613 had been rewritten after 100 s. The network was idle.

**Cause.** Unsafe blocks were meant to give way only to the network's queue. But that was measured by round trips, which include the waits for processors.
The simulated tests of bug 4043 have one block, so its crew is never busy.

**Fix.** Those waits are taken off, as they are for the rest after a rewrite. All blocks are safe after 11 s.
