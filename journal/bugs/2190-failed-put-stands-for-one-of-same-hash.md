# After a failed put, one of other bytes with the same hash stores the first one's

Rank: 1. Status: fixed. Tests: `cases.coding.failed_put_stands_for_one_of_same_hash`.

**Found by** a model that traced bug 2058's cause through the code, at 1a94ae0c.

**Cause.** `CodedWrites::take_failed_try` and `KeptBlocks` knew a repeat by its size and XXH3-64.

**Fix.** That of bug 2058.

**Test.** 2 of 2 puts were wrong at 1a94ae0c, and none is now.

**Cost.** As in bug 2058.
