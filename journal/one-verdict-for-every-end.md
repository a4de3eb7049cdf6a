# One verdict for every end

**Problem.** A lab chains jobs by exit codes. At 1a94ae0c, `close`, `leave`, the exit handlers and `serve` each checked a different part of what can fail, and the launchers believed the ranks. Earlier rounds had patched one way out at a time.

**Rules.**

1. A failure stays with the store until somebody is told. Every end calls `Session::give_verdict`, which returns it, or else prints it and changes the exit code.
2. A command exits with 0 only on proof. The job's record has a `SaveState`, and one function, `why_unsaved`, judges it for ranks and commands alike.

**The table.** `cases.checkpoints.some_way_out_hides_a_failure` has 29 ways out in four languages, in six pairs of role and failure.

| Code | Ends that went wrong |
|---|---|
| 1a94ae0c | 123 of 174 |
| The two rules, which had fixed all 16 scripts | 4 of 162: [bug 2170](bugs/2170-late-thread-of-child-drops-background-put.md), which added a way |
| Now, with a way for [bug 2172](bugs/2172-close-in-pythons-exit-handler-exits-0.md) | 0 of 174 |

**Choices.** The other options were weighed, and not built.

| Question | Chosen | Why not the other |
|---|---|---|
| A `close` times out, and a put has failed | `TIMEOUT`; the failure waits | `FAILED` says that the store has stopped, and the rank still has copies |
| A second `close` | Repeats a snapshot's failure, but not a put's | OK from `close` means that the job is saved. A put's failure is promised once, and programs handle it and go on |
| A `close` in an exit handler | Returns the failure, and changes the code too | A handler may not portably call `exit` |
| The record | The view's own state of the save | A flag for "saved" needs a writer that knows. A rank that only heard of the end does not, and the series can still prove it |
| A failed put of an earlier life | Reported, but for a `Conflict` once the handle puts again | Reporting that too fails models that recovered as the manual says |
| A closed guest's tasks | The guest ends their leases | Its gateway could remember it, but gateways die. Putting a task back makes it a second try |
| Python's view of an error | Only an exception whose traceback shows that it ended the program | C's exit status alone will not do: children and Ctrl-C never reach it, and `MPI_Finalize` comes first |

**No fix.** `_exit` and SIGKILL run no code, so a background put is then lost without a word. `run` and `launch` do notice the missing last snapshot.
