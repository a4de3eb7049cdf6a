# After a SIGTERM under `launch`, a call that fails does not return until the hold ends

Rank: 2. Status: fixed. Tests: `cases.snapshots.refused_write_blocks_until_emergency_save_ends`, `cases.snapshots.refused_write_aborts_ranks_in_emergency_save`.

**Found by** a model testing the fix of [bug 3640](3640-emergency-save-lacks-later-writes.md), which caused it. No release has it.

**How it showed.** A write that the sealed store refused blocked for as long as the save took, though every call is promised an answer within 2 s.

**Cause.** The error was held back on purpose, as a program might abort for it and take its rank's copies from the save.

**Fix.** The error returns in time. A program that then aborts is kept by the fix of [bug 3840](3840-handlers-that-end-their-ranks-leave-no-save.md).
The first case fails before and passes after. The second, in which each rank kills itself at its first error, passes unchanged.
