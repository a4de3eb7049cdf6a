# Where Slurm signals the ranks itself, one that is not yet traced can end itself before the emergency save

Rank: 1. Status: open. Tests: `cases.snapshots.untraced_ranks_exit_where_slurm_signals_them`, `cases.snapshots.untraced_ranks_exit_before_emergency_save`, `cases.snapshots.loss_of_untraced_ranks_is_hidden`.

**Found by** a model testing the fix of [bug 3840](3840-handlers-that-end-their-ranks-leave-no-save.md).

**How it shows.** The batch node is set down, Slurm signals the ranks itself, and their handlers end them by `_exit` or a fatal signal before they are saved. It takes one of these:

- The site forbids `ptrace`, or the ranks already have a tracer, and they end before a save that begins at once. The first case shows this.
- Their handlers end before the tasks have attached.

No success is reported. The requeued job fails and says why, which the third case demands, or goes back by its user's consent and logs that.
3d83c52e also lost a job whose handlers were quicker than its save.

**Cause.** Only a tracer can stop a process that calls `_exit`, and the task attaches when it gets SIGTERM.

**Fix, in part.** A task that cannot trace a rank holds the signal back from all its handlers until the hold ends. That saves the job wherever Slurm signals only the tasks.
The second case fails before and passes after. The cost is that a warning reaches those handlers about 3 s late.

**Why no proof closes the rest.** It resembles [bug 1120](1120-bad-task-takes-the-store.md), in that the program's own code ends all ranks. But there a store cannot tell a sound run from a doomed one, and here a signal comes first, which a store could intercept.
These ways would each save some of the jobs. None is built:

| Way | Cost |
|---|---|
| Attach to ranks from their start, and follow system calls only in a hold | It ends the race alone. No debugger could ever attach |
| Put the library's handler in front of the program's, and call that after the hold | It misses a handler that is installed later, unless the library replaces `sigaction` |
| Preload a library that replaces `_exit`, `abort`, `raise` and `kill` | It misses static programs and containers, and changes every child's environment |
