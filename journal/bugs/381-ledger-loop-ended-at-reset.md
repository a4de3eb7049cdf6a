# A guest's loop over a ledger ended at a reset, with tasks unfinished

Rank: 1. Status: fixed. Tests: `cases.coordination.guest_ledger_ends_early_after_reset`, `recipes.TaskLedger.AProcessWithAnOldViewSeesWhatAResetTook`.

**Found by** a model testing the clients.

**How it showed.** At `recover --reset-lost`, up to 6 of 60 idle loops ended normally, though no task was finished.

**Cause.** A watcher that left its seats because of the reset wrote "over" into them, as it had found no task. A guest whose view was older than the reset believed that.
`progress` likewise went by the summaries from before a reset that its view lacked, and counted tasks that were gone.

**Fix.** A watcher says "over" only if it is. The reader's view is now as new as the seat: see [views-and-reads](../views-and-reads.md). `progress` counts again if a reset came to light meanwhile.

**Cost.** That of bug 380.

**Test.** The unit test fails if the client ignores the epochs of answers.
