# For 30 s after a link drops large packets, healthy nodes keep filling their links with tests of speed

Rank: 3. Status: fixed. Tests: `sim.LinkThatDropsLargePackets.HasItsSuspendedEndTestedOnlyOnceByHealthyNodes`.

**Found by** a model asking why two tests of a lasting cut took four times as long as their siblings. It was shown in the simulator only.

**How it showed.** A job of 5 nodes ran 60 trials and sent 27 GB in 30 s, on simulated links of 25 Gbit/s. It is what the fix of [bug 2564](2564-suspended-end-tests-speed-for-ever.md) left.

**Cause.** Two nodes must pass the suspended node's speed, and one is the other end of the bad link. That one failed it every time, which voided the other's pass. So the healthy one tested again, with its controls, about every 3 s.

**Fix.** Until a full-sized probe passes, a failure by that end voids no other pass, and the healthy examiner stays the same.
Keeping the pass alone still left 3 to 12 GB, as examiners take turns.

**Test.** It allows 4 GB, which is one test, and failed with 27.7.

**Cost.** When the link is mended, the healthy examiner's pass may be old. The other end's is new.
