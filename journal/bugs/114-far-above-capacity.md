# Far above a job's capacity, calls take 3 to 11 s and keys stall for over 40 s

Rank: 2. Status: open. Tests: `cases.overload.overload_delays_calls`, `cases.overload.overload_stalls_keys`.

The runs of 16,000 ranks found it (F11 in [promises.md](../promises.md)), and a model testing stress reproduced it on one machine: 256 ranks on two cores, each offered 800 calls a second.
A rank gets 0.76% of a core there, and its most delayed thread waits for a processor 92 to 97% of the time.

**The late calls are not the library's.** `holdfast chaos` now reads the kernel's count of each caller's wait for a processor (`schedstat`), and reports the longest call without it as `slowest_unstarved_ms`.

| One run each | Calls | The longest | The longest, less its caller's wait for a processor |
|---|---|---|---|
| 12 s | 2.8 million | 7.6 s | 1.39 s |
| 48 s, with a node killed | 11.6 million | 8.4 s | 1.61 s |

No library can return while its caller does not run. The first case counts the whole time as the fault, as an independent check found that taking the wait off had made it weaker.

**A wrong guess.** From those two runs I took the last column for the library's own time, and made the case assert that it is at most 2 s. CI then measured 2.63 s, and one of two more runs 2.18 s.
The column leaves out only the *caller's* wait. A caller also sleeps on the rank's lock while the thread that holds it waits for a processor, which is [bug 115](115-calls-late-on-a-crowded-core.md).
The assertion therefore tested an open bug, and is now part of the expected fault. Both cases assert instead that no answer was wrong or lost, which neither did before.

**The stall is open.** The second run's probes alone are 5,120 calls a second, each repeated until it succeeds, and the two cores served 1,138 in all. A queue that grows so makes its last call wait, in any order: the stall was 49 s.
The processors went to about 240,000 tries a second that were turned away, in the harness and the library. A cheaper refusal would serve more, and was not tried.
The runs of 16,000 ranks were also short of network, and suspended 3,162 healthy ranks. This load suspends none, so that part has not been reproduced.
