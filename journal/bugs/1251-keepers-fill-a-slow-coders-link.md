# A slow node that wrote coded blocks nearly doubled the time of everybody's checkpoint

Rank: 3. Status: fixed. Tests: `sim.Coding.ASlowNodeHardlyDelaysTheCheckpointOfOthers`.

Puts of healthy ranks failed in the ranges that the slow node held.

**Cause.** Each keeper pulls under a window of its own. Fifteen of them together filled the slow node's link, and its rounds and answers waited behind the pieces.

**Fix.** The coder sends pieces under a window too, and keepers answer each. [coding.md](../coding.md) has the figures.
