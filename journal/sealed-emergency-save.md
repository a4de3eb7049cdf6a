# Sealing the store for its emergency save

Slurm 22.05 and 24.11 kill a job whose batch node is set down, and `launch` saves it within `KillWait`. That save succeeded without the writes that followed its instant
([bug 3640](bugs/3640-emergency-save-lacks-later-writes.md)). A requeued job may go on unasked only from a snapshot that has every acknowledged write, so this one had to become a last snapshot.

**The rule.** The saver asks the council to seal the store for good. It is the seal of a job that closes, but working ranks neither delay nor lift it, and it does not matter whether the job saves itself.
The snapshot's origin names the seal's view, as that of any last snapshot does.

All real figures are from Slurm 22.05 on one machine, one run each. The options without figures were reasoned, not built.

| Case, in acknowledged adds lost | 3d83c52e | Now |
|---|---|---|
| One rank adds in a loop | 574 | 0 |
| Handlers write 2 s after the signal, and a guest adds in a loop | 85,332 | 0 |
| Handlers write and close at once, and the batch node has no rank | 5 | 0 |
| Ranks add, and abort at the first failure; the save takes 6 s | 10,335 | 0 |
| Two nodes | 45 | 0 |

## When to seal

Handlers of SIGTERM write a program's final state, so they get 3 s. But three cases run with `KillWait=2`, and must still be saved.

| Option | Verdict |
|---|---|
| Seal at once | Nothing acknowledged is lost, but no handler can store anything |
| Always wait 3 s | With a short `KillWait` there is no save |
| Save at once, and again after the seal | It writes everything twice, into caches that may take it only once |
| Wait only if some process has a handler | The saver would have to hear from every node and guest, and the library's own handler looks like any other |
| **Wait 3 s, or a third of `KillWait` if that is less** | Chosen. The saver asks `scontrol` while it waits, and waits the 3 s if there is no answer. No answer of the store depends on this time |

## Keeping the ranks until the save has ended

The wait and the seal each give a program a new reason to end before it is saved. A handler closes within its 3 s. A write fails about 2 s after the seal, and a C++ program that does not catch that aborts.
So the hold on SIGTERM now covers a rank's other ways out: `close`, `leave` and `exit`. At first it also held back the return of `Unavailable`, `Unknown` and `Cancelled`, which [the second reading](#second-reading) replaced.

That replaces holding the signal back from handlers when the batch node has no rank. It gave those handlers no time to write, and did nothing where Slurm signals the ranks itself.

| Option | Why not |
|---|---|
| A first view that only forbids closing, before the seal | A handler closes in milliseconds, and the saver must first ask Slurm what the signal means |
| Let a refused write wait in the protocol until the save is reported | In a job of three nodes, calls fail from the batch node's death on, before any view says why |
| Hold `Timeout` too | A handler that polls would lose its 3 s |

The hold itself used to end by a timer of 2 s, unless a flag had been seen ([bug 3642](bugs/3642-nfs-hides-the-emergency-saves-flag.md)). A first fix ended it by a look at the flags after those 2 s.
That still took a missing flag for permission, and a busy server may need longer to create one. Now a round of the supervisor since the signal is the evidence that its script lives.

## Wrong guesses

**That the seal makes the recovery needless.** A sealed range needs only one holder, so a job of three nodes no longer lowers its floor. But the seal is a view, and a job of two nodes loses its council with its batch node.
So the saver still runs `recover`, but only if most seats are dead.

**That no new writes means no new acknowledgements.** The simulated test found a primary that returned after its range was saved, and committed its old tail ([bug 3641](bugs/3641-sealed-range-acknowledges-unsaved-tail.md)).

| Option | Why not |
|---|---|
| Let no suspended rank return once the seal is for good | The save may need that rank's copy or seat |
| Put a returning holder last on the list | It still leads if the others then die |
| Refuse settles | A get would still show the write |
| Refuse all reads after the seal | A handler may spend the rest of `KillWait` on copying values to a file |
| **A range that has failed to serve since the seal answers only snapshots** | Chosen. Every other range has the same log on all its holders once it is cut |

**That sealed means closed.** A requeued script used the seal to tell that a stage's program had closed its store, and may have gone on. So an emergency save also has the file `interrupted`.

**That the saver's view is its gateway's.** The saver is a guest, and may move to a rank that lacks the seal. So it accepts no cut from a generation before the seal's.

## The simulated test

`tests/sim/emergency_save_test.cpp` kills the first node of 3 to 16 while all ranks write. It then pauses, cuts off, kills, closes and restarts others, and saves through a random rank at each step.
Every write that is acknowledged and every value that is read, before the save or after it, must be in the snapshot. All the simulator's invariants run too.

It passes 10,000 simulated jobs, and the suite runs 100. Rules were removed one at a time:

| Without | Of 1,000 jobs fail | Also caught by |
|---|---|---|
| The seal outlasting a rank's return | 281 | |
| A failed range answering only snapshots | 1 | `SealedRange.HidesATailThatTheSnapshotLacks` |
| The seal raising every generation | 0 | `LastSnapshot.TheJobClosesOnlyOnceARankHasReportedOnIt` demands it |
| The saver's check of the cut's generation | 0 | `Save.ALastSnapshotAcceptsNoCutFromBeforeTheSeal` demands it |

The last two matter only while a primary, its followers and the gateway all lack the seal, which these faults did not bring about.

## Second reading

A model that had not written the change tested it on Slurm 22.05, and found two faults.

**Handlers that end their own rank left no save** ([bug 3840](bugs/3840-handlers-that-end-their-ranks-leave-no-save.md)), and **failed calls blocked** ([bug 3841](bugs/3841-failed-call-blocks-after-sigterm.md)).
Both came from guarding a rank only where its program passes through the library. The rule is now that a rank cannot end itself during a hold. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Also save at once, unsealed | It misses quick handlers, and the job would need consent to resume |
| Seal and save at once, and lift the seal for a handler's write | That handler then calls `_exit`, and its acknowledged write is lost |
| Catch SIGABRT in the library | It covers an uncaught exception, but not `_exit` |
| Trap `exit_group` with seccomp | Every child would inherit the filter, and a signal that is raised again passes it |
| **Trace the program's threads for the length of the hold** | Chosen. The library's threads run on, and debuggers are shut out only for seconds |

Where the saver's task may not trace, it seals at once, since the store matters more than a handler's last write. A task that may not trace also holds the signal back from its handlers. Ranks that Slurm signals itself, and that are untraced and quicker than the save, were still lost ([bug 3842](bugs/3842-untraced-rank-ends-before-emergency-save.md)).

| Tried with the guard | Result |
|---|---|
| Handlers write, and end by `_exit`, `abort`, `raise`, `kill`, `exec`, a segmentation fault, an exception, or `_exit` in a new thread | All saved, with every acknowledged write |
| The handler is `_exit` itself, and Slurm signals the ranks | Saved in 1 run of 4, on a crowded machine |
| Ranks and a guest put coded blocks, one rank also checkpoints in the background, and a second node is killed, paused or rebooted around the seal | 7 runs, no acknowledged write lost |
| Time limit, preemption and `scontrol requeue`, with handlers that raise the signal again | One run each. The job completed in 2 to 4 s, in the right state |
| After a warning SIGTERM, the job is suspended, or a traced rank is killed | One run each. The job ended with the handlers' exit code |

Not tried: a site with Yama, and the death of the saver's own node, after which by reading no other node saves.

**The changed case.** As it stood at 3d83c52e, `forwarding_wrapper_beats_save_when_batch_node_is_set_down` passed in 1 run of 6, and could not judge the others. It stopped waiting when the doomed run printed its count, 3 s after the signal.
Its timing is now the original again, and only the next run's count ends the wait. Sealing at once when no rank has a handler would let the old form pass. But the saver sees only its own node, and would take the time of handlers elsewhere.

## A reading of the guard

A third model sent a mere warning to jobs on Slurm 22.05, to find what the tracing costs a program that 3d83c52e ran well. It found three faults, each of which a tracer causes by stopping a thread:

| Fault | Fix | Other option, not built |
|---|---|---|
| [Calls fail with `EINTR`](bugs/3960-tracing-interrupts-calls.md) | Have the kernel repeat them | Leave sleeping threads alone. One that wakes from `sigwait` would then call `_exit` unseen |
| [Signals go to other threads](bugs/3961-tracing-sends-signals-to-other-threads.md) | Hand them on to the first | Wait longer before passing SIGTERM on. Slurm's own signals do not wait |
| [A later exit code wins](bugs/3962-later-exit-hides-first.md) | The first thread goes first | Stop all of the program's threads at the first `_exit`. One may hold a lock that the save needs |

With those fixes, each of these ran once, on three nodes. Each job ended with the expected exit code, and left no process stopped:

- Python with 40 sleeping threads and one that starts threads and processes, whose handler calls `_exit`. Also with `exec` in its place, as `nobody`, with `proctrack/linuxproc`, with a suspension and with a fatal SIGUSR1 in the hold.
- The same with all tasks killed in the hold. The job failed after about 30 s, as at 3d83c52e.
- C++ with 50 threads, one of which throws.
- Fortran with OpenMP, which ignores the signal and runs commands. Also with MPICH initialized, but each rank alone in its world, so no messages passed.

[Bug 3842](bugs/3842-untraced-rank-ends-before-emergency-save.md) was then mended wherever Slurm signals only the tasks, and later by [a gate](sigterm-gate.md) in each rank.

The changed `forwarding_wrapper_beats_save_when_batch_node_is_set_down` is as strict as before: only its wait differs. With the snapshot removed before the requeue, it showed the fault, though the doomed run had printed its count.
