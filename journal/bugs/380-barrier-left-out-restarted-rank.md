# A woken gatherer opened a barrier without a rank that was up

Rank: 1. Status: fixed. Tests: `cases.coordination.barrier_leaves_out_restarted_rank`, `recipes.JobBarrier.AGathererWithAnOldViewWaitsForARankThatIsBack`, `recipes.TaskLedger.AProcessWithAnOldViewTakesNoTaskFromARankThatIsBack`.

**Found by** a model testing the clients, from a lead.

**How it showed.** Rank 0 was paused in a barrier while rank 7 was down. Rank 7 was restarted, and the others waited for it. Rank 0 woke, and opened the barrier without it.

**Cause.** The gatherer combined fresh counters with its old view. A ledger's takeover had the same mistake, and could take a task from a rank that was back.

**Fix.** `Client::crew` gives no view that is older than an answer: see [views-and-reads](../views-and-reads.md). A barrier leaves a rank out only if one view held from before the counters were read until after.

**Cost.** An epoch in each request and answer.

**Test.** Both unit tests fail if the client ignores the epochs of answers.
