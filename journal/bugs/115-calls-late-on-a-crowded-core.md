# Calls take up to 2.6 s on a crowded core

Rank: 3. Status: open. Tests: `cases.stress.crowded_core`, `cases.promises.crowded_queues`, `cases.promises.starved_queues`, `cases.promises.starved_halves`.

The promises' checks found it (F22 and F28 in [promises.md](../promises.md)). Six ranks share a core with 90 busy processes, and three of them also flood a queue from another Python thread.

One run read the kernel's count of each thread's wait for a processor (`schedstat`) before and after each put.

| Ranks | Longest puts | The caller waited for a processor | The thread that waited most |
|---|---|---|---|
| With a flood | 1.93 to 2.20 s | 0.14 to 1.22 s | 1.91 to 1.95 s |
| Without | 1.87 to 1.94 s | 0.04 to 0.21 s | 0.53 to 1.18 s |

In each put of over 2 s, the caller's own wait for a processor exceeded the overrun, and another thread of the process had none for nearly the whole call. That one may hold the interpreter's lock or the rank's.
No library can return while its thread does not run. It can only give up sooner, and its margin follows the lateness of its own timers, which does not see the interpreter's lock.

Not tried: widening the margin by the caller's `schedstat`. Taking a batch's conversion time for lateness was rejected, as it would turn calls away in a calm job.
