# A Python rank hung at exit if its child processes were ranks too

Rank: 2. Status: fixed. Tests: `cases.processes.parent_rank_waits_for_child_ranks`, `cases.processes.rank_closes_under_child_with_private_store`.

**Found** by the model that fixed [bug 234](234-rank-closes-under-its-children.md). e3f1ec6 has it too. It needs a parent that never calls `close`.

**Cause.** The children waited in `close` for the parent. Python waited for the children, and the parent's close came only after that, in C's `exit`.

**Fix.** A parent with such children closes before Python waits for them, but after its other children have ended. It knows a rank by the name of its thread,
which is `holdfast:` and 24 bits of the launch's ID. At first the name did not tell the job, and a model testing the fix had a job close under a guest that also
had a store of its own.

**Test.** The case hung before the fix. It has a guest among the children, and the parent as the main process, as a child, and as a child with a thread.

**Cost.** Such a parent cannot learn the status of a `sys.exit`, so it closes even after `sys.exit(1)`. After an exception it leaves.
