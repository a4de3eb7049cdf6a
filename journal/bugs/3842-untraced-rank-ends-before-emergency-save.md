# Where Slurm signals the ranks itself, one that is not yet traced can end itself before the emergency save

Rank: 1. Status: fixed. Tests: `cases.snapshots.untraced_ranks_exit_where_slurm_signals_them`, `cases.snapshots.untraced_ranks_exit_before_emergency_save`, `cases.snapshots.loss_of_untraced_ranks_is_hidden`, `cases.snapshots.ranks_end_at_first_sign_of_emergency_save`, `cases.snapshots.ranks_exit_before_slow_task_traces_them`, `cases.snapshots.refused_write_aborts_untraced_ranks`, `cases.snapshots.loss_of_ranks_that_wait_for_sigterm_is_hidden`, `cases.processes.gate_changes_what_handlers_get`.

**Found by** a model testing the fix of [bug 3840](3840-handlers-that-end-their-ranks-leave-no-save.md).

**How it showed.** The batch node was set down, Slurm signalled the ranks itself, and their handlers called `_exit` before the tasks had attached, or where `ptrace` is forbidden. The job had no emergency save.
Where `ptrace` is forbidden, ranks that abort at a refused write were lost in the same way, whoever was signalled.

**Cause.** The program could learn of the job's end before anything kept it from ending its rank.

**Fix.** In a hold, a program learns of the job's end, by the signal or by a call that fails under the seal, only if its rank is guarded. Otherwise it learns after the save. See [the gate](../sigterm-gate.md).

**Closed by proof:** a program can still take Slurm's own signal past the library, and end all its ranks at once. It may take it by `sigwait` or a `signalfd`, or by a handler that it has installed since the gate last looked, which is at most 0.1 s ago. A handler that is swapped every millisecond, or comes after 31 different ones, always counts as new.
It may also be a wrapper that answers the signal with SIGKILL. No store in the program's processes could prevent that:

1. A site can have Slurm signal every process of a job, with no earlier notice. With cgroups and `SignalChildrenProcesses`, no process can leave that set.
2. The kernel gives that signal to whatever the program chose last. A thread in `sigwait` gets it with no handler run and no tracer told. So does a new handler, until the library next runs, and the program need not let it run in between.
3. The program's next system call may end the process. Until the signal, such a run looks like any other. So the store would have to intercept the program's system calls for the whole of every run.
4. A library cannot. Replacing functions misses static programs, `syscall` and a wrapper's SIGKILL. That leaves `ptrace`, which a site may forbid, and a seccomp filter, which every child inherits for good, and which takes away their `setuid` programs.
5. So all ranks are gone before the store has had notice. That is [bug 1120](1120-bad-task-takes-the-store.md) again: data that is only in their memory cannot outlive them.

Where `ptrace` is forbidden, the same holds for a call that fails before the seal, if all ranks abort for it. Until Slurm has answered, that run looks like one with a mere warning and a dead node.
In that one, promise 4 makes the call return, and nothing can then keep an untraced process from ending. Holding such calls for 4.6 s was [bug 4172](4172-warning-blocks-failed-calls.md).

Members of an ensemble are guests, so none of this can harm their store.

**Test of the proof.** In `loss_of_ranks_that_wait_for_sigterm_is_hidden` every rank calls `_exit` as `sigwait` returns. The requeued job must have every acknowledged write, or fail without running its program.
