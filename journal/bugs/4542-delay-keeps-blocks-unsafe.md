# A delay that repair has not caused keeps blocks unsafe for many minutes

Rank: 2. Status: partly fixed. Tests: `sim.UnsafeCrews.DoNotWaitForADelayThatRepairHasNotCaused`, which is expected to fail, and `sim.UnsafeCrews.DoNotWaitForTurnsOfTheBudgetUnderALastingDelay`.

**Found by** a model testing the fix of [bug 4220](4220-unsafe-blocks-take-down-survivors.md), whose price it is.

**How it showed.** Simulated: 130 ranks in five domains hold 1,300 blocks of 300 KB, and one domain is killed. All blocks are safe again after 7 s.
If every message has lately begun to take 40 ms longer, it takes 503 s, though the links are idle. That is 2.6 blocks a second, so the time should grow with their number.

A second domain that fails meanwhile loses blocks. P1 does not cover that, as `status` does not say `SAFE`. Blocks that two more crashes could lose do not wait.

**Cause.** Ranks cannot tell such a delay from a queue of their own making. Every crew has a rewrite under way, so each range gets a small share of the budget's round, and rests after each block.

**Fix.** A delay that all of a rank's recent round trips have is [no queue](../block-levels.md#a-lasting-delay) for the repair of unsafe and thin blocks.

**Left.** The test still misses its 20 s. The transfers' windows take a new delay for a queue until `BaseDelays` has forgotten the old one, which takes 10 to 20 s. Meanwhile a rewrite of 300 KB needs 6 s, and a range does one at a time.
A shorter memory would change every window of every call, so it was not tried.

The fix holds for round trips of up to 0.4 s. A longer delay fails calls, so repair still gives way to it, as in bug 4220.
