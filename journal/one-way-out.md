# One way out

Supersedes the roll call, and what it says of refusals, in [closing-and-recovery.md](closing-and-recovery.md), and the
point on `new` handlers in [refused-memory.md](refused-memory.md).

## The problem

Each ending had been mended by itself, and variants kept losing acknowledged writes at default settings:

| What happened | What it rested on |
|---|---|
| A job was frozen for 35 s while 8 of 9 ranks were in `close`. On waking it closed under the ninth | A timer that ran while its judge did not |
| A firewall rejected connections for 5 s. Ranks in `close` took the others for dead, and went | A refusal |
| A second `close` after a timeout returned at once, and the process ended | A flag that meant both "began to leave" and "has left" |
| `exit` after a failed `malloc` aborted, and a program's own `new` handler made healthy ranks leave | A hook that the program owns |
| `dlclose` unmapped the running thread | The same |

Reading the paths found three more: Ctrl-C in `leave` stopped the rank, any answer to the leave (even "no room to start
this call") counted as success, and the council closed under a worker that a firewall made look dead.

## The gate

`api/way_out` has one bit, which only the rank's answer to a close or a leave sets. `Session` stops a rank in one
function, behind that bit. The waiter sleeps on a futex and does not drive the rank. That mattered twice: a rank without
memory gives up only when it keeps a driving caller waiting, and a signal handler can exit from that sleep.

A handler that exits from `wait` was a documented crash. Now exit tries the rank's lock. If it gets it and finds its own
thread among the waiters, no step was interrupted, so it strikes that waiter and hands over.

## What proves a death

| Option | Verdict |
|---|---|
| A refusal, as before | `reject` rules forge it, in both their forms |
| A refusal that lasts 30 s | Moves the loss to cuts of 31 s |
| An end of stream without a goodbye | A killed process with unread input sends a reset, so it fails under load. Live ranks drop links too |
| A lock in the job's directory | Sound where locks are coherent, but 16,000 of them on NFS or Lustre, and none with a rendezvous |
| Workers that are cut off leave a mark in the directory | A timer again, and a paused worker leaves none |
| **Bind the rank's port, if it is on this machine** | The kernel's word, with nothing sent. Says nothing of other machines |

Only the last was built; the others fell on paper. Its price: on several machines, `close` waits out the 30 s of a rank that was
killed just before, and a job whose council was killed waits for `recover`, as it always did after a power loss.

## Absence

The silence clock stops whenever a rank is over 70 ms late for its own timer. It is computed from the time at which the
rank was due, so it is already right for the first message that is handled after a pause.

That leaves the judge that runs but could have let nobody back, as in an outage of the whole network, and the suspended
rank that works on and cannot return. So once all who are up have finished, the first seat probes the absent and the
other seats each second. An answer from the absent, or a round without a majority, starts the 30 s again.

## The checker can fail

`sim/one_way_out` watches every ending. Each rule was switched off in turn, on seeds 1 to 2,000:

| Switched off | Seeds that fail | Of them, by this checker |
|---|---|---|
| Nothing | 0 | 0 |
| The silence clock | 9 | 6 |
| The last call | 0 | 0 |
| Both | 19 | 14 |
| A refusal is no proof | 38 | 31 |
| A failing rank keeps a last copy | 1 | 1 |
| A leaver waits for its hand-over | 369 | 369 |

The search has no long outage during `close`, so the last call alone is held by two scripts in `tests/membership`.

## Closing 16,000 ranks

Every closing rank probed nine seats each second to learn whether the council lived. With few descriptors that starved the
seats, which made every rank call the roll of all. A tree would have merged the probes, but none is needed: a council can be
known to be gone only through the kernel, which costs no message. Only then does one roll go round the ring. Doubling the
stride would take log N rounds, but ends with every rank asking the one that still works.

| | Before | After |
|---|---|---|
| 1,024 real ranks with 160 descriptors each, on 4 shared cores | Hung | 0.98 to 1.22 s in three runs |
| 1,024 simulated, from the last rank's call to the last return | Not run | 31 ms, 3 views; at most 64 senders to a rank |
| 16,000 simulated | Not run | 184 ms, 3 views; at most 253 senders to a rank |

## Left behind

A rank asks the job's record while it is suspended, or its predecessor on the ring is silent and no view says so. "Hears
nobody" would miss a domain that was left behind together. The record remembers the last 16 jobs that finished in its
directory, as the next job may have started by then. The check at first had a timer of its own, which added a tenth to an
idle rank's wake-ups; it now rides on the heartbeat's.

All this needs the record to say "finished". Twice in seven runs of the new tests on a saturated machine, the directory changed after `close` had
returned. By reading: the keeper waited 2 s, and the last record stood behind one for each leaver. Outdated records are now skipped, and it waits 20 s.
A seat writes the record if the keeper has not done so in a second.

## Failing programs

| Option | Verdict |
|---|---|
| Wait for the whole hand-over | Never ends in a full store, so the launcher never hears of the failure |
| Go if one's own view shows other holders | Four holders that fail together each see three others |
| Ask the council at once | Four that fail together leave one copy, though a hand-over takes under a second |
| **Hand over for 5 s, then ask the council** | The timer only chooses between two safe ways. One view grants as many as leave each range a holder |

The status comes from `on_exit`. Handlers run latest first, so a static `Store` would close before ours had seen it. A
thread's destructors run before all handlers, so one of those registers ours again.

Python's exit handlers cannot see the status. Wrapping `sys.exit` would miss `raise SystemExit`, so the decision is put off
to C's `exit`. `multiprocessing` never gets there, but its hook runs with the exception at hand.

## Allocation without the handler

An `operator new` of our own was rejected earlier, as objects cross into the C++ runtime. The linker's `--wrap` avoids that:
our calls go to `malloc` if the process's `operator new` is the runtime's, and else to the replacement, with a retry. Of what the
library imports, only `fmt::vformat` allocated within a step, so it is compiled in. The handler stays for error messages and paths.

## Still weak

- With the whole reserve gone, a rank that keeps a caller waiting for 1.5 s still stops, as a crash. The other choice is to block that call for ever.
- With a replaced `operator new` and a handler that aborts, the program's handler runs first.
- A Python program that fails with `sys.exit` outside `with` is listed as down only after the interpreter's own shutdown, `MPI_Finalize` included.
- With a rendezvous on several machines, a rank that was cut off while the job closed has no record to ask, and depends on [a notice](bugs/049-cut-off-rank-misses-end.md).
- A guest of a job that was killed on other machines still gets `Unavailable`.
