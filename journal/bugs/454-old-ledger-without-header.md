# A ledger of e3f1ec6 was `Lost` once a reset took its header, even in a job of the same size

Rank: 2. Status: open. Tests: `recipes.TaskLedger.PagesOfTheFirstReleaseOpenWithoutTheHeaderIfOnlyOneSizeFits`, `cases.coordination.old_ledger_is_lost_at_the_same_size`.

**Found by** a model that tried to break the fix of [bug 449](449-ledger-header-of-another-size.md), which caused it.

**Cause.** That release's pages do not say how many tasks a page has, and a job does not know the size of the one that made them.

**Fix.** The size is deduced. No page has more slots than tasks, and one that is marked as done has a slot for each. If exactly one size fits the pages that are left, the ledger opens, in a job of any size.
With snapshots of the real e3f1ec6, 9 of 30 half-done ledgers were `Lost`, against the finder's 19.

**The limit**, which [the known issues](../../README.md#known-issues) state. It is still `Lost` if several sizes fit, as when no page is full, or the marks are lost too. To assume the present job's size would give other tasks' results after a restore at another, which is worse.
Nothing else that is left names a task's number, unless its result has over 64 bytes. Beginning such a ledger anew would end the error, but would discard the results that are left.
