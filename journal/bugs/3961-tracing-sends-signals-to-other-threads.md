# After a SIGTERM, a rank's signals go to threads other than its first

Rank: 2. Status: fixed. Tests: `cases.launching.warning_misses_main_thread`.

**Found by** a model testing the fix of [bug 3840](3840-handlers-that-end-their-ranks-leave-no-save.md), which caused it. No release has it.

**How it showed.** Other threads took 7 of 30 signals, and none at 3d83c52e. Python runs handlers only in its first thread, which such a signal does not wake.

**Cause.** Linux prefers the first thread, but passes it over while a tracer has it stopped.

**Fix.** The tracer hands an alarm, or a signal that another process has sent by `kill`, on to the first thread, with its sender. It does not if that thread blocks the signal or is ending.
