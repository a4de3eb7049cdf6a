# On a crowded core, a call can take over 2 s behind another thread's flood

Rank: 3. Status: open. Tests: `cases.stress.crowded_core`, `cases.promises.crowded_queues`, `cases.promises.starved_queues`, `cases.promises.starved_halves`.

The promises' checks found it (F22 and F28 in [promises.md](../promises.md)). Six ranks share a core with 90 busy processes, and three of them also flood a queue from another Python thread.

The case also times each put inside the library, less the kernel's count of that thread's wait for a processor (`schedstat`). Its verdict goes by the whole time.

| The longest put of each rank, in three runs | In all | In the library, less its wait for a processor |
|---|---|---|
| Without a flood | 1.90 to 2.02 s | 1.76 to 1.85 s |
| With a flood | 1.81 to 3.33 s | 1.65 to **3.15 s** |

So a caller that is alone in its process is late only by its own wait for a processor, which no library can help. An earlier run had suggested the same of all callers, and that was wrong.

**Cause of the rest, as read.** The caller sleeps on the rank's lock. Its holder ends up to 120,000 overdue calls in one step, and here gets about 3 ms of processor time in every 300. The lock is not fair either, so a holder that pauses between steps takes it again.

**Not tried.** A fix needs both shorter steps and a lock that is handed over, on the path of every call. Shorter steps alone are unsafe: a caller whose write was not yet ended would leave without a ticket.
