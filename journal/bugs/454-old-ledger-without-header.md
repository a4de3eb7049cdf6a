# A ledger of e3f1ec6 was `Lost` once a reset took its header, even in a job of the same size

Rank: 2. Status: fixed. Tests: `recipes.TaskLedger.PagesOfTheFirstReleaseOpenWithoutTheHeaderIfOnlyOneSizeFits`, `cases.coordination.old_ledger_is_lost_at_the_same_size`.

**Found by** a model that tried to break the fix of [bug 449](449-ledger-header-of-another-size.md), which caused it.

**Cause.** That release's pages do not say how many tasks a page has, and a job does not know the size of the one that made them.

**Fix.** The size is deduced. No page has more slots than tasks, and one that is marked as done has a slot for each. If exactly one size fits the pages that are left, the ledger opens, in a job of any size.
With snapshots of the real e3f1ec6, 9 of 30 half-done ledgers were `Lost`, against the finder's 19.

**If several sizes fit,** as when no page is full, nothing says whose results the pages have. To assume the present job's size would give other tasks' results after a restore at another.
Such a ledger was `Lost` for good, which kept those results but let nobody read them. It now begins afresh under a new ID, as any ledger does that has lost all copies of its header, and its tasks run again.
The old pages stay until the prefix is erased. One that has a seal is never begun afresh.

**Changed test.** The unit test expected `Lost` there. It now demands no old result and every task run, and failed before this change.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`. It showed the fault at 20cf70d3.
