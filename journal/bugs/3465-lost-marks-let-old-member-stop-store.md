# A replaced member's `serve --stop` closes the store once the job's marks have been removed

Rank: 2. Status: fixed. Tests: `cases.launching.lost_marks_let_old_member_stop_store`.

**Found by** a model testing the fixes of series, starts and restores.

**How it showed.** A member was restarted and made a put, and `holdfast.marks` was removed. Under the old process's variables a put ended `Closed`, but `serve --stop` closed the store. It showed in 2 of 2 runs, 0 of 1 controls, and 0 of 1 runs before the fix of bug 3182. 1a94ae0c fences no old member. The promise: if the old processes return, their calls end with `Closed`.

**Cause** (read). `refuse_replaced_member` goes by the mark alone, and no longer asks the job, which knows. A mark that cannot be written or listed should do the same, as both errors are ignored.

**Fix.** The command asks both the mark and the job.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** As before the fix of bug 3182, a member's command attaches once more, and fails if no rank answers.
