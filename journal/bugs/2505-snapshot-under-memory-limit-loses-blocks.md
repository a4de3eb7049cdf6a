# With no fault, a snapshot gets so many ranks killed by their memory limit that acknowledged blocks are lost

Rank: 1. Status: fixed. Tests: `cases.memory.snapshot_under_memory_limit_loses_blocks`.

**Found by** a model testing the core, with kills by a real memory limit.

**How it showed.** Eight ranks had budgets of 768 MiB, each in a cgroup of 1,072 MiB, which covers the manual's buffers. They were 78% full of blocks. A snapshot began on a disk of 5 MB/s a rank, and each block was overwritten once.
The kernel killed 7 of the 8 ranks in 3 of 3 runs, and with them went every block, which needs four. No fault was injected. Without the snapshot the store survived (3 of 3).

**Cause.** That of [2095](2095-snapshot-doubles-coded-memory.md): keepers hold both the old and the new fragments, and a cut is given up only when the system refuses memory. A cgroup kills instead of refusing.

**Fix.** That of bug 2095.

**Test.** The case passed in the one run that was made after the fix.

**Cost.** As for bug 2095.
