# Handlers of SIGTERM that call `_exit` or raise it again leave no emergency save

Rank: 1. Status: fixed. Tests: `cases.snapshots.handlers_exit_before_emergency_save`, `cases.snapshots.handlers_raise_again_before_emergency_save`, `cases.snapshots.save_waits_for_handlers_of_untraced_ranks`, `cases.snapshots.second_node_fails_in_emergency_save`, `cases.launching.guarded_ranks_delay_end_of_job`.

**Found by** a model testing [the sealed emergency save](../sealed-emergency-save.md).

**How it showed.** Each handler cleaned up for a second, wrote and raised the signal again. No snapshot was made, and the requeued job failed.
3d83c52e saved that job, but without the 3 writes of handlers that it acknowledged.

**Cause.** The save begins 3 s after the signal, and the hold covered only the ways out that pass through the library.

**Fix.** During a hold, each task traces the program's threads in its ranks. One that is about to exit, exec, kill its process or take a fatal signal waits until the hold ends. The library's threads go on serving.
If the saver's task may not trace its ranks, it gives handlers no time, and seals at once. A task that may not trace holds the signal back from its handlers.
The first three cases fail before and pass after. A rank that is untraced and quicker than the save was lost at 3d83c52e too, and is [bug 3842](3842-untraced-rank-ends-before-emergency-save.md).

**Cost.** For the length of a hold, the program's system calls are slower, and no debugger can attach.
