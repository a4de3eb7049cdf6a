# On a crowded core, a call can take over 2 s behind another thread's flood

Rank: 3. Status: open. Tests: `cases.stress.crowded_core`, `cases.promises.crowded_queues`, `cases.promises.starved_queues`, `cases.promises.starved_halves`.

The promises' checks found it (F22 and F28 in [promises.md](../promises.md)). Six ranks share a core with 90 busy processes, and three of them also flood a queue from another Python thread.

The case also times each put inside the library, less the kernel's count of that thread's wait for a processor (`schedstat`). Its verdict goes by the whole time.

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

**Why it stays open.** A caller could leave at its deadline without the lock, with a ticket that is made up for it. It would still need the queue's lock and the allocator's, whose holders can be starved in the
same way. And the case would still fail: callers with no flood beside them already take up to 2.02 s. That design was not built.
