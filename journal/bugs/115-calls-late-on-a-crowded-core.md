# On a crowded core, a call can take over 2 s behind another thread's flood

Rank: 3. Status: partly fixed. Tests: `runtime.Loop.SingleCallsEndInTimeBehindAHolderOfTheLockThatDoesNotRun`, `cases.overload.crowded_core`, `cases.promises.crowded_queues`, `cases.promises.starved_queues`, `cases.promises.starved_halves`.

The promises' checks found it (F22 and F28 in [promises.md](../promises.md)). Six ranks share a core with 90 busy processes, and three of them also flood a queue from another Python thread.

The case also times each put inside the library, less the kernel's count of that thread's wait for a processor (`schedstat`). Its verdict goes by the whole time in Python, less only that wait.

| The longest put of each rank, in three runs | In all | In the library, less its wait for a processor |
|---|---|---|
| Without a flood | 1.90 to 2.02 s | 1.76 to 1.85 s |
| With a flood | 1.81 to 3.33 s | 1.65 to **3.15 s** |

So a caller that is alone in its process is late only by its own wait for a processor, which no library can help. An earlier run had suggested the same of all callers, and that was wrong.

**Cause of the rest.** The caller sleeps on the rank's lock while its holder waits for a processor. A probe in the lock read the holder's `schedstat` around each long sleep:

| The longest sleeps | The caller slept | The holder ran | The holder waited for a processor |
|---|---|---|---|
| This case, one run | 496 ms; 372 ms | 0.3 ms; 4 ms | 572 ms; 384 ms |
| The overloaded job of [bug 114](114-far-above-capacity.md), two runs | 2,330 ms; 2,062 ms | 8 ms; 7 ms | 2,323 ms; 2,065 ms |

So by the kernel's count this too is time in which the process had no processor. The kernel books a wait when it ends, which is why one can exceed the sleep.

**Wrong guesses.** By reading, the lock was not fair, and its holder ended up to 120,000 overdue calls in one step. The lock is fair, and the steps behind the longest sleeps took a few milliseconds.
The probed run of this case had only 2.23 s in all and 1.85 s in the library, so it does not rule out long steps as the cause of the 3.15 s above.

**Tried: leaving without the lock.** In a prototype a single small call took the rank's lock only with a deadline: on entry, after epoll, and as a follower. Its state was on the heap.
A caller whose time was up left that on a lock-free list for the next holder to clean up, and returned `Unavailable`, or `Unknown` with a ticket that was made up for it.

| The longest put of each run | Runs | In all | In the library, less its wait for a processor |
|---|---|---|---|
| As it is | 6 | 2.20 to 2.70 s | 1.93 to 2.23 s |
| Leaving at 1.95 s | 3 | 2.02 to 2.26 s | 1.85 to 1.95 s |
| Leaving at 1.85 s | 3 | 2.08 to 2.24 s | 1.85 s |

So it does bound the library's share, and confirms the cause. But the case failed in all six runs with it, as the caller's own wait for a processor is up to 0.4 s.

**Why it was not kept then.** It would put two allocations and timed locks on every plain call, and a second way to hand over the driving of the rank. It had not been joined with the two other ways in which a caller leaves,
for want of memory and from a signal handler. Large values, batches, queues and `retry_for` would still need the queue's lock, whose holder can be starved in the same way.
Lending the holder the caller's priority was not tried: these threads have the same priority, and the holder waits for other processes.

**Fix for single small calls.** They now [leave without the lock](../slack-under-the-bound.md#leaving-without-the-lock). Batches, queues, waits and large values do not.
The first case's longest put, less its own wait, was 1.81, 1.85, 1.79 and 1.87 s in four runs, and 2.37 and 1.95 s in two before. That is the time in the library.
With the wait for Python's lock, which the manual exempts and the case does not, it was 1.87, 2.01 and 1.72 s. So the case still fails in some runs. The other three cases count the whole time, and were not run again.
