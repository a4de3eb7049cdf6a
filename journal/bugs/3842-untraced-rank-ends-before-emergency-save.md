# A rank that its task cannot trace in time still ends itself before the emergency save

Rank: 1. Status: open. Tests: `cases.snapshots.untraced_ranks_exit_before_emergency_save`.

**Found by** a model testing the fix of [bug 3840](3840-handlers-that-end-their-ranks-leave-no-save.md).

**How it shows.** The batch node is set down, and ranks end by `_exit` or a fatal signal before they are saved. It takes one of these:

- The site forbids `ptrace`, or the ranks already have a tracer, and they end before a save that begins at once.
- Slurm signals the ranks itself, and their handlers end before the tasks have attached.

No success is reported. The requeued job fails and says why, or goes back by its user's consent and logs that.
3d83c52e also lost a job whose handlers were quicker than its save.

**Cause.** Only a tracer can stop a process that calls `_exit`, and the task attaches when it gets SIGTERM.

**Ways to fix it.** None is built:

| Way | Cost |
|---|---|
| Trace ranks from their start | It ends the race alone. No debugger could ever attach, and every system call would be slower |
| Preload a library that replaces `_exit`, `abort`, `raise` and `kill` | It misses static programs and containers, and changes every child's environment |
| Hold the signal back from untraced ranks until the save has ended | It does nothing where Slurm signals the ranks itself |
