# Where `ptrace` is forbidden, a call that fails after a mere warning blocks through the hold

Rank: 2. Status: fixed. Tests: `cases.launching.warning_blocks_calls_of_untraced_ranks`.

**Found by** a model testing the fix of [bug 3842](3842-untraced-rank-ends-before-emergency-save.md), which caused it. No release has it.

**How it showed.** A wait of 0.1 s took 4.6 s in a job that went on. A hold may last 20 s.

**Cause.** Every failure and time-out in an unguarded hold was taken for news of the job's end.

**Fix.** A call waits only if the rank's view is sealed for good. A failure before that is one that any loss of a node can give, and a program that ends all its ranks for it is [bug 1120](1120-bad-task-takes-the-store.md).
