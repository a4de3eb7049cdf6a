# A large put that fitted its deadline in whole copies can miss it when it is coded

Rank: 3. Status: partly fixed. Tests: `sim.LoneWriter.APutThatIsInTimeAsWholeCopiesIsInTimeAndIsCodedLater`, `cases.coding.large_put_misses_its_deadline`, and the scenario `shaped_blocks`.

A model checking the promises found that `shaped_blocks` fails with coding: 4 of 34 puts of 32 MiB or more succeeded, against 18 of 38 in whole copies.
In a calm job on 500 Mbit/s, 64 MiB took 1.3 to 1.4 s in whole copies, 1.9 s as 10+6, and 2.2 to 2.4 s as 4+4. A put has 1.6 s. No answer was wrong.

**Cause.** Whole copies pass along a chain, so each link carries the block once. A coder sends all fragments itself, which is up to twice the block.
That was not the scenario's cause. It passed before this fix, probably since that of [1602](1602-caller-sleeps-through-due-work.md).

**Fix.** A coder times its first fragments. If the rest would take over a second, and it is the only writer, its primary stores whole copies and codes them later. [coding.md](../coding.md#a-lone-writer-on-a-slow-link) has the options and figures.

**What is left.** Finding that out takes 0.15 to 0.2 s at 50 Mbit/s, so the case, whose whole copies need 1.23 s, still fails in some runs on a busy machine.
Blocks stay coded while other ranks put many too, or if the holders are half full. With `retry_for`, or when it is repeated, such a put goes on from the bytes that arrived.
