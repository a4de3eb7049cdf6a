# Release 0.7.0, measured

"Old" is release 0.6.0 (3d83c52e), and "first" is [the first whole version](baseline.md) (3fb7fcf). They ran in turn with the new code, on virtual machines of 32 AMD EPYC cores and 128 GiB that ran nothing else.
All are plain release builds, without a profile. Cells list the runs in order, and no run is left out. No run gave a wrong answer or lost a write.

| Series | "New" is | Rounds | Ran |
|---|---|---|---|
| A | 13d9fec5 | 5 | Throughput of all three and of Valkey. Latency in the first three rounds |
| B | b5334343 | 3 | Four faults, two of them on the first version too |
| C | 034d7bae, the release | 3 | Throughput, latency and two faults, without the first version |

Each series had a machine of its own. A and B are 25 and 8 commits before the release. C repeats them because the code had changed, and because their hosts were busy. So was its own, at first.

**The hosts took processor time in every series.** These are the core-seconds for which the cores waited for their host in each turn. A turn took 80 to 315 s.

| Series | Old, and first | New, and Valkey |
|---|---|---|
| A | 3, 1, 1, 24, 31 | 1, 1, 27, 67, 5 |
| B | 149, 645, 301 | 45, 781, 76 |
| C | 452, 53, 7 | 345, 14, 17 |

So a difference of under a tenth means little, unless the quiet rounds A1, A2 and C3 all show it.

## What changed

| Against 0.6.0 | Measure |
|---|---|
| Worse | Restoring 4 million keys takes 3.1 s, against 2.0. It was slower in all six rounds |
| Worse | The stall after a kill is 0.21 s, against 0.13. After a silent chassis it is 0.37 s, against 0.28. On quiet hosts they are 0.18 against 0.12, and 0.32 against 0.28 |
| Worse | After the loss of a chassis and a node, repair had not ended 40 s later in any run. It used to end after 33 s |
| Worse | At 750,000 calls a second the p99 is 4.2 ms, against 2.9 |
| Worse | Small calls one at a time, on 64 nodes, are 3 to 18% slower in the quiet rounds |
| The same | Other small calls, and gets and puts of blocks, within this noise |
| Better | A paused node stalls small calls for 0.09 s, against 0.26, in the two quiet runs of each |
| Better | Saving 4 million keys takes 0.8 s, against 1.0. It was faster in all six rounds |

None of these differences was traced to its cause. The slower repair is probably the price of [pacing it](paced-returns.md), and the shorter pause the gain of [benches](benches.md).
[Uploads](uploads.md) were built for bursts on slow links and busy processors. These steady loads on loopback show no gain from them.

## Throughput

These are the cases of `bench/compare.py`, with 64 clients and runs of 2 s. Values of 1 and 8 MiB have the defaults, which code them in the old and new versions. The other loads have 3 copies.
Valkey 9.1 had the best of the shapes 2x8, 4x4 and 16x1, by a sweep before A: 4x4 with batches for 32 in flight, 4x4 for puts of 1 MiB, 16x1 for puts of 8 MiB, and otherwise 2x8. The script's other five shapes were not tried.
[runs.csv](../bench/results/0.7.0/runs.csv) also has each run's p99 and processor time.

| Thousands of calls a second | Code | A | C | Median |
|---|---|---|---|---|
| Small, 32 in flight, 8 nodes of 8 | First | 633, 746, 757, 606, 560 | | 633 |
| | Old | 950, 959, 917, 837, 809 | 370, 653, 858 | 848 |
| | New | 824, 970, 907, 524, 736 | 628, 876, 841 | 833 |
| | Valkey | 1,080, 1,113, 740, 758, 871 | 570, 1,060, 1,009 | 940 |
| One at a time, 8 nodes of 8 | First | 131, 136, 134, 115, 116 | | 131 |
| | Old | 221, 251, 227, 201, 210 | 27, 177, 205 | 208 |
| | New | 203, 227, 216, 182, 196 | 168, 200, 206 | 202 |
| | Valkey | 214, 222, 172, 151, 193 | 199, 204, 206 | 201 |
| Small, 32 in flight, 64 nodes | First | 653, 786, 753, 586, 546 | | 653 |
| | Old | 714, 722, 724, 619, 614 | 234, 531, 681 | 650 |
| | New | 670, 738, 699, 604, 601 | 443, 712, 618 | 644 |
| | Valkey | 1,080, 1,113, 740, 758, 871 | 570, 1,060, 1,009 | 940 |
| One at a time, 64 nodes | First | 131, 139, 136, 108, 108 | | 131 |
| | Old | 192, 214, 182, 162, 159 | 184, 161, 179 | 180 |
| | New | 168, 176, 139, 143, 146 | 188, 184, 173 | 171 |
| | Valkey | 214, 222, 172, 151, 193 | 199, 204, 206 | 201 |
| Gets of 64 KiB | First | 213, 215, 211, 191, 177 | | 211 |
| | Old | 292, 309, 314, 261, 243 | 245, 204, 278 | 270 |
| | New | 297, 314, 221, 151, 246 | 226, 280, 277 | 262 |
| | Valkey | 349, 351, 324, 332, 343 | 286, 330, 341 | 336 |
| Gets of 1 MiB | First | 14.2, 12.9, 14.0, 13.3, 13.4 | | 13.4 |
| | Old | 22.1, 21.8, 20.5, 20.6, 18.6 | 14.8, 11.9, 21.2 | 20.5 |
| | New | 21.9, 22.6, 17.1, 14.3, 19.4 | 12.7, 22.0, 20.2 | 19.8 |
| | Valkey | 19.6, 19.2, 19.6, 21.2, 21.4 | 14.7, 20.3, 19.8 | 19.7 |
| Puts of 1 MiB | First | 3.91, 3.94, 3.84, 4.07, 3.96 | | 3.94 |
| | Old | 7.06, 7.46, 7.05, 7.27, 7.11 | 3.58, 4.78, 7.73 | 7.09 |
| | New | 7.75, 7.18, 6.26, 6.22, 6.95 | 4.61, 7.07, 7.22 | 7.01 |
| | Valkey | 3.25, 3.03, 3.31, 3.27, 3.55 | 2.65, 3.30, 3.53 | 3.29 |
| Puts of 8 MiB | First | 0.530, 0.478, 0.465, 0.484, 0.493 | | 0.484 |
| | Old | 1.019, 1.024, 0.947, 0.954, 0.963 | 0.663, 0.713, 0.985 | 0.959 |
| | New | 0.992, 1.008, 0.867, 0.920, 0.980 | 0.691, 0.981, 0.983 | 0.981 |
| | Valkey | 0.276, 0.243, 0.239, 0.259, 0.255 | 0.195, 0.301, 0.269 | 0.257 |

| New over | Old, by medians | Old, the median round | Old, in A1, A2 and C3 | First, by medians of A | Valkey, by medians |
|---|---|---|---|---|---|
| Small, 32 in flight, 8 nodes of 8 | 0.98 | 0.98 | 0.87, 1.01, 0.98 | 1.30 | 0.89 |
| One at a time, 8 nodes of 8 | 0.97 | 0.94 | 0.92, 0.90, 1.01 | 1.55 | 1.00 |
| Small, 32 in flight, 64 nodes | 0.99 | 0.98 | 0.94, 1.02, 0.91 | 1.03 | 0.69 |
| One at a time, 64 nodes | 0.95 | 0.90 | 0.88, 0.82, 0.97 | 1.12 | 0.85 |
| Gets of 64 KiB | 0.97 | 1.00 | 1.02, 1.02, 1.00 | 1.17 | 0.78 |
| Gets of 1 MiB | 0.96 | 0.97 | 0.99, 1.04, 0.96 | 1.45 | 1.01 |
| Puts of 1 MiB | 0.99 | 0.97 | 1.10, 0.96, 0.93 | 1.77 | 2.13 |
| Puts of 8 MiB | 1.02 | 0.99 | 0.97, 0.98, 1.00 | 2.02 | 3.82 |

Each version ran its own `holdfast bench`. The first compares a value with a whole copy, and the others with one page, so some of the gain on large values may be the checker's.

The ratios to Valkey for gets of 1 MiB and puts of 8 MiB were 1.24 and 4.97 [at the last release](performance-0.6.0.md#against-valkey-cluster). The old code reaches only 1.04 and 3.73 here, so that fall is not this release's.

## Latency and costs

The commands are in [the manual](../docs/performance.md#latency-and-costs). Each cell has A, then C. Pairs are the median and the p99, in µs. The gets of A were not recorded.

| Load | Old | New |
|---|---|---|
| Gets in a row | 260/3,604, 260/1,040, 184/541 | 319/1,376, 217/598, 217/614 |
| `put_if` in a row | 231/623, 217/639, 274/680; 373/5,112, 319/1,671, 291/803 | 279/778, 274/696, 311/803; 414/1,376, 279/811, 283/754 |
| 1,500 calls a second | 463/860, 487/868, 451/827; 958/1,868, 893/1,688, 590/999 | 487/893, 487/877, 614/1,196; 1,065/1,901, 598/1,024, 598/1,098 |
| A rank's share of a core there, % | 2.14, 2.16, 2.08; 5.64, 3.89, 2.64 | 2.25, 2.20, 2.97; 4.95, 2.69, 2.74 |
| The same calls beside blocks | 549/1,901, 541/1,933, 471/1,999; 1,098/4,063, 614/2,458, 614/2,523 | 557/2,228, 532/2,130, 721/2,589; 606/2,294, 590/2,523, 631/2,081 |
| 750,000 calls a second | 1,311/2,458, 1,163/2,982, 1,147/2,097; 1,622/7,864, 1,819/5,177, 1,311/2,916 | 1,458/4,653, 1,360/3,637, 1,720/4,391; 1,802/4,391, 1,573/3,965, 1,671/3,932 |
| The last of 1,000 ranks opens, s | 0.57, 0.38, 0.38; 0.35, 0.42, 0.54 | 0.36, 0.49, 0.55; 0.52, 0.35, 0.40 |
| The median idle rank, % of a core | 0.081, 0.084, 0.078; 0.092, 0.112, 0.089 | 0.085, 0.082, 0.095; 0.111, 0.085, 0.091 |
| Its memory in every run, MB | 1.3 | 1.4 |
| Saving 4 million keys, s | 0.91, 0.94, 0.99; 1.14, 0.96, 1.01 | 0.71, 0.76, 0.87; 0.82, 0.76, 0.87 |
| Restoring them, s | 2.02, 1.94, 2.00; 3.13, 1.92, 2.57 | 2.64, 3.15, 3.24; 3.24, 3.03, 2.83 |

## Faults

These are the scenarios of `bench/faults.py` on its default route, with seeds 1 to 3 in each series, and packets really dropped:

    holdfast chaos --json --nodes 64 --ranks-per-node 8 --nodes-per-domain 8 --blocks 8GiB \
      --storing-rate=1GiB --seconds SECONDS --seed SEED --fault FAULT

Each cell has B, then C. Times are in ms. "Stolen" is the core-seconds that the host took during the run, of 1,600 to 2,300. A run counts as quiet if that is under 20, a limit that was chosen after the runs.

| Scenario, seconds | Code | Stall | Of small calls | Before the fault | Slowest call | Stolen |
|---|---|---|---|---|---|---|
| `kill`, 12 | Old | 124, 136, 630; 541, 103, 121 | 67, 74, 347; 294, 103, 84 | 174, 124, 535; 520, 71, 149 | 1,283, 1,410, 1,531; 1,540, 1,128, 1,129 | 12, 5, 73; 96, 0, 1 |
| | New | 236, 1,258, 191; 743, 175, 124 | 121, 736, 106; 489, 86, 62 | 200, 1,395, 151; 725, 143, 170 | 853, 1,449, 719; 1,757, 1,063, 1,600 | 7, 175, 7; 142, 7, 2 |
| `silent-chassis`, 12 | Old | 331, 279, 282; 512, 283, 285 | 297, 279, 282; 454, 283, 285 | 95, 81, 96; 506, 84, 105 | 1,126, 871, 1,143; 1,366, 962, 906 | 10, 0, 1; 94, 1, 3 |
| | New | 415, 588, 325; 645, 295, 305 | 271, 433, 291; 554, 264, 269 | 235, 444, 203; 525, 95, 159 | 1,010, 717, 904; 1,600, 1,800, 1,801 | 4, 81, 17; 107, 6, 11 |
| `chassis-node`, 45 | Old | 432, 1,328, 383 | 422, 852, 383 | 193, 102, 129 | 885, 1,614, 854 | 85, 376, 16 |
| | New | 417, 465, 420 | 415, 275, 420 | 134, 189, 192 | 1,125, 624, 743 | 22, 28, 41 |
| `pause`, 30 | Old | 241, 1,776, 277 | 241, 1,124, 277 | 172, 182, 170 | 1,650, 1,710, 1,249 | 14, 249, 10 |
| | New | 227, 1,673, 353 | 84, 1,401, 97 | 232, 663, 194 | 973, 1,600, 869 | 12, 496, 11 |

Every run kept the promises, and neither version suspended a healthy rank. Calls of healthy ranks failed only in B2, when the host was busiest: the new code had 56 errors in `kill` and 529 in `pause`, and the old had 5 in `pause`.

**The new code's longest wait is longer before the fault too.** In the quiet runs of `kill` and `silent-chassis` its median is 0.16 s, against 0.10. So the fault may not be what grew.
After a silent chassis the small calls' stall is no longer than it was, and the longer waits are those of blocks. The new code's quiet runs also lost more time to the host, with a median of 7 core-seconds against 1, which may explain some of this.

The release's slowest call after a silent chassis took 1.8 s in both quiet runs, against 0.9 to 1.0 s in B. That figure also counts the storing and the audit. The call was not traced.

| Repair in `chassis-node` | Full copies after, s | GB copied, for 1.8 to 1.9 lost | Small calls' p99 meanwhile, ms | While calm |
|---|---|---|---|---|
| Old | 33, 33, 33 | 7.9, 7.2, 7.9 | 111, 143, 76 | 22, 7, 14 |
| New | Not within 40, in any run | 5.0, 4.8, 4.8 by then | 82, 78, 83 | 14, 16, 19 |

### The first version

It has no `--storing-rate`, and reports only the longest stall of the whole load. So this table has that figure for all three, from B.

| Scenario | Code | Stall, ms | Healthy ranks suspended | Full copies after, s | MB copied | Stolen |
|---|---|---|---|---|---|---|
| `kill` | First | 165, 200, 678 | 0, 0, 1 | 6.3, 6.2, 6.4 | 577, 564, 572 | 21, 13, 96 |
| | Old | 174, 150, 630 | 0 | 0.8, 0.6, 0.7 | 10, 11, 10 | 12, 5, 73 |
| | New | 236, 1,395, 191 | 0 | 0.9, 0.8, 0.7 | 10, 11, 10 | 7, 175, 7 |
| `silent-chassis` | First | 397, 420, 944 | 0, 0, 1 | | | 7, 2, 106 |
| | Old | 331, 279, 282 | 0 | | | 10, 0, 1 |
| | New | 415, 588, 325 | 0 | | | 4, 81, 17 |

These runs show no shorter stall than the first version's.

## Not measured again

The memory of blocks, snapshots of changed blocks, ranks in lockstep, thin ranks, and the costs of scale and repair were not run on the release. The manual says which code each of those figures is from.
