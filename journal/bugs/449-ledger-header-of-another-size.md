# A ledger gave other tasks' results after a job of another size lost its header

Rank: 1. Status: fixed. Tests: `recipes.TaskLedger.ItsPagesKeepTheirSizeIfAJobOfAnotherSizeLosesTheHeader`, `recipes.TaskLedger.APageOfAnotherSizeIsAnErrorAndNoResult`.

**Found by** reading, and shown only by those tests.

**Cause.** The tasks of a page depend on the size of the job that made the ledger, and only the header said how many they were. After a restore and `recover --reset-lost`, it was made again with another number.

**Fix.** Each page says it too, in the byte that marked it as confirmed. After a reset, a new header takes the number from the first 128 pages. A page of another size is `Lost`. The ledger begins afresh if only
pages of e3f1ec6 are found, and they fit several sizes ([454](454-old-ledger-without-header.md)).

**Cost.** After a reset, whoever makes a ledger's header reads 128 keys. e3f1ec6 cannot read the new pages.
