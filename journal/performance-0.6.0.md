# Release 0.6.0, measured

"Old" is release 0.5.0 (b9d89b05). It ran in turn with the new code, three times each, on a quiet virtual machine of 32 AMD EPYC cores and 128 GiB.
Its host had other tenants, so compare only within a table. Cells list the runs in order. No run gave a wrong answer or lost a write.

"New" is e68e0657, unless a heading names another commit. Three later fixes, to detours and to the pacing of blocks, are measured [against the old code](#the-final-code-0c64c33c) only. The host was busy during the first old run.

## The targets for small calls

Figures are medians. Rooflines are computed from the profiles of [small-calls.md](small-calls.md#the-limit) and [slow-stays.md](slow-stays.md), and the counts of [wake-ups.md](wake-ups.md).

| Measure | Old | New | Target | Roofline | Cause of the miss |
|---|---|---|---|---|---|
| Times Valkey, 8 nodes of 8, 32 in flight | 0.73 | **0.89** | 2 | About 1.5 with no user time, if the kernel has 58% as in the third row | A call takes 38 CPU-µs, and the target allows 17. Each rank sends its own packets: links shared by a node were not built, nor shared rounds for puts |
| One at a time | 1.00 | **1.14** | 2 | About 1.7: four messages of 16 µs, on cores that 64 calls keep two thirds busy | The messages are in series, and each switches process. Puts need more of them |
| Each rank a node, 32 in flight | 0.72 | **0.67** | 1 | 1.2 with no user time: the kernel takes 28 µs a call | Requests and replies travel alone, and no get walks. User time is 20 µs, and the target leaves 6 |
| One at a time | 0.99 | **0.92** | 1.1 | 1.16: six messages of 16 µs | Every get takes a round, and a third of the time goes to switching between ranks |
| Gets of 64 KiB, times Valkey | 0.96 | **0.86** | 1.25 | 1.55, measured with plain TCP streams | A get takes 116 µs and a stream 65. It adds a request, a round, a receipt and a checksum |
| Packets a call, calm, 10 nodes of 8 | 10.3 | 7.6 | 8 | 9.4 in a large job | Met only at this size. With nine groups it was 9.6, as their links idle and draw acknowledgements |
| At a packet limit ([walk.md](walk.md), not run again) | 6.4 | **5.6** | 5 | 4.4 | The holders' cycle, and bare acknowledgements |
| A rank's share of a core at 47 calls a second, 10 nodes of 8 | 3.2% | **2.7%** | 1.25% | About 1.2% with no user time | Over nine context switches a call, each with cold caches |
| An MPI step of 3 ms, on 7 nodes | +20% | **+25%** | Under 8% | About +14%: two steps in three wait for a call of 0.6 ms | Each message wakes a thread beside a computation, and some wait for the scheduler's tick |

The rows for 1,024 ranks need many machines, and are in [full-job.md](full-job.md).

Where each rank is a node, the new code is still 6 to 11% slower than the old. The gap was 11 to 30% before [one fix](slow-stays.md). Surveys for slow nodes seem to be most of the rest,
but their share is about as large as the noise.

## Against Valkey Cluster

Thousands of calls a second from 64 clients, in runs of 2 s.

| Load | Valkey: median (range) | Old | New |
|---|---|---|---|
| Small, 32 in flight, 8 nodes of 8, 3 copies | 940 (600 to 1,029) | 444, 723, 684 | 833, 780, 850 |
| One at a time | 193 (128 to 197) | 192, 194, 179 | 216, 219, 227 |
| Gets of 64 KiB | 319 (313 to 333) | 320, 287, 301 | 284, 249, 284 |
| Small, 32 in flight, each rank a node, 3 copies | 940 | 453, 689, 676 | 634, 618, 626 |
| One at a time | 193 | 188, 194, 190 | 164, 179, 178 |
| Gets of 64 KiB; plain TCP made 494 | 319 | 326, 300, 307 | 287, 270, 275 |
| Gets of 1 MiB, defaults | 19.9 (19.6 to 21.3) | | 26.6, 23.3, 24.8 |
| Puts of 1 MiB, defaults | 3.50 (3.35 to 3.64) | | 7.95, 7.33, 7.45 |
| Puts of 8 MiB, defaults | 0.223 (0.214 to 0.228) | | 1.16, 1.11, 1.11 |

## Latency and costs

The commands are in [the manual](../docs/performance.md#latency-and-costs) and `bench/mpi_step.py`. Pairs are the median and the p99, in µs. The job of 10 nodes is:

    holdfast bench --mode open --ranks 80 --ranks-per-node 8 --copies 5 --links 100 --keys 20000 --skew 0.8 --warm-up 3 --seconds 4

| Load | Old | New |
|---|---|---|
| Gets in a row | 203/770, 168/504, 176/483 | 262/680, 186/582, 229/647 |
| `put_if` in a row | 250/1,868, 233/598, 209/614 | 291/721, 231/705, 236/795 |
| 1,500 calls a second | 721/1,294, 479/827, 541/926 | 573/1,016, 582/1,032, 598/1,098 |
| A rank's share of a core there, % | 3.24, 2.23, 2.45 | 2.55, 2.65, 2.70 |
| The same calls beside blocks | 770/1,901, 541/1,622, 582/1,458 | 631/2,327, 606/1,999, 631/2,228 |
| 750,000 calls a second | 1,573/11,534, 1,245/3,113, 1,212/2,294 | 1,573/3,801, 1,409/3,867, 1,606/3,670 |
| 10 nodes of 8 | 1,024/1,720, 729/1,294, 770/1,294 | 655/1,278, 614/1,212, 803/1,524 |
| A rank's share of a core there, % | 3.99, 3.00, 3.17 | 2.74, 2.56, 3.28 |
| Packets a call there, by `bench/packets.py` | 10.2, 10.4, 10.3 | 7.6, 7.6, 7.6 |
| The MPI step, % slower | 25, 18, 20 | 22, 34, 25 |
| The last of 1,000 ranks opens, s | 0.46, 0.21, 0.24 | 0.34, 0.34, 0.42 |
| The median idle rank: % of a core; MB | 0.095, 0.071, 0.074; 0.95 | 0.086, 0.082, 0.095; 1.2 |
| Saving 4 million keys, s | 1.09, 1.01, 0.98 | 1.05, 1.01, 1.04 |
| Restoring them, s | 2.88, 1.96, 2.18 | 2.51, 2.68, 2.69 |

## Faults

    bench/faults.py --out results --route default --runs 3 --seconds SECONDS SCENARIO

The old code's other scenarios are in the earlier series below. "Repair" is the bytes copied for each byte lost or missed.

| Scenario, seconds | Code | Stall, ms | Of small calls | Before the fault | Slowest call, ms | Repair | p99 during repair, ms |
|---|---|---|---|---|---|---|---|
| `silent-chassis`, 12 | Old | 284, 341, 295 | 284, 294, 295 | 89, 71, 118 | 371, 341, 315 | | |
| | New | 299, 276, 285 | 266, 269, 285 | 92, 76, 72 | 760, 1,111, 882 | | |
| `kill`, 12 | New | 77, 117, 100 | 68, 81, 81 | 70, 72, 83 | 857, 1,072, 1,069 | 0.05 | 17, 18, 15 |
| `chassis-node`, 45 | New | 498, 854, 705 | 341, 307, 344 | 76, 74, 72 | 1,059, 797, 843 | **4.50 to 4.55** | **191, 168, 197** |
| `pause`, 30 | New | 224, 232, 240 | 224, 232, 240 | 79, 95, 87 | 1,020, 1,365, 971 | 0.07 to 0.08 | 11, 16, 10 |

The calm p99 is 3 to 5 ms, so every repair misses the goal of twice that. Rebuilding a chassis's fragments misses it by far.

**The slowest call has grown, but the stall has not.** That call is as slow after a kill or a pause as after a silent chassis, and is longer than any stall in the load.
The figure also counts the storing before the load and the audit after it. In the one run that named the call, it was a get of a block, of 741 ms.
So it is probably the audit, in which all ranks gather coded blocks at once on 32 cores. I did not confirm or mend that. The old code's run beside that one had a call of 965 ms.

## The final code (0c64c33c)

The same loads, without Valkey, in thousands of calls a second.

| Load | Old | New |
|---|---|---|
| Small, 32 in flight, 8 nodes of 8 | 680, 812, 789 | 945, 920, 932 |
| Each rank a node | 631, 837, 748 | 661, 754, 689 |
| Gets of 64 KiB | 282, 333, 321 | 275, 271, 299 |
| Gets of 1 MiB, spread over 2 GiB, which are now coded | 23.6, 31.6, 31.2 | 21.5, 22.3, 24.6 |
| Puts of 1 MiB | 5.29, 6.03, 6.51 | 7.32, 7.66, 8.10 |
| Puts of 8 MiB | 0.649, 0.664, 0.717 | 1.13, 1.10, 1.17 |

## An earlier series

These predate [slow-stays.md](slow-stays.md), and ran on other machines of the same kind.

### Against Valkey Cluster (e3115110)

| Load | Valkey, median of six | Old | New |
|---|---|---|---|
| Small, 32 in flight, 8 nodes of 8, 3 copies | 913 | 742, 687, 739 | 854, 948, 909 |
| One at a time | 201 | 195, 117, 221 | 222, 224, 212 |
| Small, 32 in flight, each rank a node, 3 copies | 913 | 746, 722, 727 | 564, 647, 664 |
| One at a time | 201 | 202, 166, 199 | 164, 177, 157 |
| Gets of 64 KiB | 317 | 329, 296, 341 | 213, 230, 232 |
| Gets of 1 MiB, defaults | 19.5 | 26.3, 24.6, 29.0 | 23.5, 24.6, 27.0 |
| Puts of 1 MiB, defaults | 3.35 | 5.40, 5.00, 5.55 | 7.21, 6.84, 8.01 |
| Puts of 8 MiB, defaults | 0.238 | 0.686, 0.625, 0.668 | 1.06, 0.974, 1.17 |

### Faults (d2901811)

| Scenario, seconds | Code | Stall, ms | Of small calls | Before the fault | Slowest call, ms | Repair |
|---|---|---|---|---|---|---|
| `kill`, 12 | Old | 118, 131, 88 | 85, 131, 88 | 88, 152, 89 | 571, 404, 398 | 1.00 to 1.02 |
| | New | 127, 84, 722 | 122, 55, 361 | 147, 61, 442 | 649, 600, 1,331 | 0.05 |
| `silent-chassis`, 12 | Old | 307, 291, 284 | 301, 291, 284 | 118, 101, 101 | 508, 346, 367 | |
| | New | 574, 278, 431 | 286, 277, 431 | 144, 75, 254 | 990, 1,033, 1,369 | |
| `chassis-node`, 45 | Old | 679, 318, 888 | 679, 318, 722 | 148, 70, 76 | 679, 318, 888 | 0.99 to 1.00 |
| | New | 651, 836, 680 | 380, 324, 419 | 73, 84, 216 | 614, 772, 585 | 4.46 to 4.55 |
| `pause`, 30 | Old | 250, 247, 402 | 250, 232, 275 | 146, 58, 155 | 586, 671, 594 | 1.07 to 1.15 |
| | New | 378, 234, 232 | 296, 229, 232 | 114, 74, 126 | 762, 624, 583 | 0.06 to 0.08 |
