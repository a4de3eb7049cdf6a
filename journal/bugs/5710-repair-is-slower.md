# Repair is slower than in 0.6.0, and the whole job ended with 2,182 ranges short

Rank: 3. Status: open. Tests: none shows it, as it needs hundreds of machines.

**Found** in the benchmarks of 0.7.0, and in [the whole job](../where-the-time-goes.md#the-table-of-the-whole-job).

**How it showed.** After the loss of a chassis and a node, repair had not ended 40 s later, where 0.6.0 took 33 s. The whole job's load ended with 2,182 ranges short of a copy. A cabinet's loss rewrites every block.

**Likely cause** (read). Repair's budget came with 9e3451fe, and 1c848bc4 and 662a2c32 put more work into it. `Context::queue` measured against the least round trip ever seen, so any lasting delay held repair to 1/128 of the ranks. The calm load at full size is such a delay. Bug 4542 has the same cause.

**Open** until repair has been timed again at that size, beside 0.6.0.
