# A gate in front of the program's SIGTERM

The [emergency save](sealed-emergency-save.md) needs the ranks to outlive Slurm's SIGTERM. A task traces its ranks once it has that signal, which is too late where Slurm signals the ranks too,
and impossible where `ptrace` is forbidden ([bug 3842](bugs/3842-untraced-rank-ends-before-emergency-save.md)).

**The rule.** In a hold, a program learns of the job's end only if its rank is guarded. The task already kept that rule for the signals that it passes on. Now the rank keeps it for all others, and for failed calls.
So the tracer is no longer in a race. It only lets handlers run before the seal, and failed calls return in time.

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Start ranks with SIGTERM blocked, and take it in a thread of the library | No window. But `system`, `posix_spawn` and Python's `subprocess` run no fork handlers, so their children would never die of SIGTERM |
| Take the ranks out of what Slurm signals, by a double fork | It fails with cgroups and `SignalChildrenProcesses`. Elsewhere it hides them from the site's accounting and memory limits |
| Trace from the start | No debugger could attach, it does nothing where `ptrace` is forbidden, and a tracer is not told of a signal that `sigwait` takes |
| Preload replacements for `sigaction`, `_exit` and `kill` | It misses static programs and containers, and changes every child's environment |
| Run the rank's threads in another process that shares the memory | The program's `_exit` would leave its locks held, such as `malloc`'s |
| **The library's handler stands in front of the program's, and is put back there within 0.1 s** | Chosen. It replaces the handler that the library had for programs with none |

## What the gate must not change

| A program that | So |
|---|---|
| Calls the handler that it replaced, or puts it back | Each handler has a gate of its own. With one for all, such a chain would call itself for ever |
| Takes the end of `pause` or `sleep` for the signal | A thread that the signal has woken waits in the gate, and then runs the handler |
| Is in `malloc` or in the library | That thread goes on, as the save may need its lock. The signal is sent again later, and the handler is given the first sender |
| Forks, or ignores the signal | A child gets the program's own handler back, and an ignored signal has no gate |

`cases.processes.gate_changes_what_handlers_get` runs such a program with the gate and without.

A rank may get Slurm's signal before its task does. It used to wait 1 s for a hold to begin, which took a slow task for permission. It now knows Slurm's signal by its sender, the task's parent, and waits up to 20 s.
It counts the holds, so that it does not wait for one that has come and gone.

## Why the tracer stays

The hope was to delete it. But two promises together need it: a refused write returns within 2 s ([bug 3841](bugs/3841-failed-call-blocks-after-sigterm.md)), and a program that then kills itself is still saved, though the save takes longer.
Likewise a handler may write before the seal, and then call `_exit`. Only a tracer keeps such a process. Without one, the rule gives up the time and keeps the data.

Tracing only once Slurm has said that a save is due would spare warnings, and the fixes of bugs 3960 to 3962 could go. But every warning would reach its handlers about 3 s late, or 10 s at 2,000 nodes, out of a `KillWait` of 30 s.
And a handler's 3 s would begin only when its task had read a flag from the file system. That was reasoned, not built.

## Costs

- A SIGTERM from anyone but Slurm or the program itself reaches a rank's handler 1 s late, as it may be a wrapper's copy of Slurm's.
- Where `ptrace` is forbidden, a call that fails in an emergency save returns only after it.
- `sigaction` shows the gate in place of the program's handler, and each rank of `launch` has a thread that wakes ten times a second.

## A second reading

A model testing the gate found four faults, each now with a case that failed before:

| Bug | What happened | Now |
|---|---|---|
| [4170](bugs/4170-gate-stops-rank-in-a-call.md) | A thread that waited in the gate was driving the rank, so the save was lost | A thread in a call goes on |
| [4171](bugs/4171-earlier-hold-passes-for-this-signals.md) | A warning's hold passed for that of Slurm's later signal, so the save was lost | Holds are counted at each quiet look |
| [4172](bugs/4172-warning-blocks-failed-calls.md) | Without `ptrace`, a wait of 0.1 s took 4.6 s after a mere warning | Calls wait only under the seal |
| [4173](bugs/4173-gate-loses-swapped-handler.md) | A handler that was swapped in a tight loop was lost 21 times in 20 s | None in six runs of 20 s |

The third has a price. If Slurm is slow to answer, a call may fail before the seal, as in a job of three nodes, and untraced ranks that all abort for it are not saved.
Until Slurm answers, that run looks like one with a warning and a dead node, in which the call must return. A switch of the task's for "a save is due" would come no sooner than the seal, and later on NFS.

For the fourth, a fresh gate for each exchange, which then stands for whatever it displaced, would keep every handler. But it would use up the gates in seconds, and could stand in for an ignored signal. It was not built.

What held: `faulthandler` with `chain=True`, `asyncio`'s handlers, `multiprocessing`'s `terminate`, and a program under AddressSanitizer. No signal was lost or came twice. The library cannot be unloaded.
Of 40 different handlers each got its signal. But only the first 31 get a gate, so a later one is like a handler that has just been installed.
A plug-in that removes its handler only if `sigaction` still shows it would leave it behind; that was reasoned, not tried. Neither were Fortran's or MPI's own handlers.
The proof stands, for `sigwait` and for new handlers.
