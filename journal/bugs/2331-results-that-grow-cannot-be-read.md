# A ledger's results cannot be read if the later ones are much larger

Rank: 2. Status: fixed. Tests: `cases.coordination.results_that_grow_cannot_be_read`.

**Found by** a model testing the clients and connectors.

**How it showed.** A ledger had 512 empty results and then 512 of 1 MiB. With no fault and no `retry_for`, on links of 1 Gbit/s, `results()` ended `Unavailable` at every repeat
(3 of 3 runs; 0 of 2 with the large results first). With results of 4 MiB it also failed on loopback.

**Cause.** `LedgerPages::results` sizes each step by the largest result so far, so it asks for all 512 at once, though a batch is to end after about 64 MiB.
If one get runs out of time, the whole batch is dropped, and the repeat does the same.

**Fix.** That of bug 2330. A batch may still exceed 64 MiB.

**Test.** The case passes.

**Cost.** None without a failure.
