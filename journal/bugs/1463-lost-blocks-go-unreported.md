# Alerts, snapshots and the chaos report knew nothing of lost or unsafe blocks

Rank: 3. Status: fixed. Tests: `users.watching`, `cases.coding.lost_block_is_not_reported`, `harness.Report.CopiesAreFullOnlyOnceCodedBlocksAreSafe`.

**Cause.** All three judged by ranges, which can be whole while a block lacks fragments. A snapshot asked for a lost block for two minutes, and then called its range unavailable. It never saved without the block.

**Fix.** The alerts also follow the verdict. A snapshot fails at once, and says that a value is lost. The report counts copies as full only once no block is unsafe.
