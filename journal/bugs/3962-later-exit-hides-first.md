# After a SIGTERM, a thread's later `_exit(0)` hides another's failure

Rank: 1. Status: fixed. Tests: `cases.launching.later_exit_hides_failure_after_warning`.

**Found by** a model testing the fix of [bug 3840](3840-handlers-that-end-their-ranks-leave-no-save.md), which caused it. No release has it.

**How it showed.** One thread called `_exit(7)`, and others `_exit(0)` half a second later. The job exited with 0, and with 7 at 3d83c52e.

**Cause.** All threads that waited to end their rank were let go together, in the order of their IDs.

**Fix.** The first that tried goes alone, and the others stay stopped until it has ended. If it execs instead, or tries to, they go after 1 s.
