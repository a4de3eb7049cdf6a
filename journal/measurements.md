# Two releases on a quiet machine

The released b7aa303 against its successor, on a VM with 32 AMD EPYC cores. [faults](faults-0.4.0.md) and
[performance](performance-0.4.0.md) have the method. The figures that left those pages are at the end.

## Faults, old against new

Both commits ran alternately on one VM, with seeds 1, 2 and 3. The new one is 1ccbc90, which lacks the last changes to disputes,
the detector's brake and placement. Its pause was cut off by our own time limit, and was run at 44f6216 on a second VM.

| Fault | Figure | b7aa303 | New |
|---|---|---|---|
| Node killed | Stall, ms | 66, 55, 106 | 108, 207, 76 |
| | Without blocks | 64, 50, 105 | 70, 110, 71 |
| | Longest calm call, ms | 51, 61, 90 | 105, 236, 71 |
| | Full copies, s | not within the run | 1.9, 1.9, 1.5 |
| | Whole run, s | 30, 30, 30 | 51, 55, 51 |
| Chassis silent | Stall, ms | 332, 323, 395 | 333, 384, 314 |
| | Calm p99, ms | 3.4, 3.3, 4.3 | 11, 37, 4.7 |
| Chassis and node | Stall, ms | 774, 356, 787 | 644, 816, 743 |
| | Without blocks | 774, 356, 787 | 644, 342, 743 |
| | Views | 127, 118, 137 | 16, 10, 21 |
| | p99 in repair, ms | 231, 6, 155 | 382, 62, 306 |
| | Settled p99 over calm | 3.7, 0.6, 0.7 | 9.5, 2.2, 6.0 |
| | Full copies, s | not within the run | 31, 31, 31 |
| Pause of 20 s | Stall, ms | 282, 291, 290 | 470, 243, 241 |
| | Repair over missed bytes | 1.06, 1.06, 1.07 | 1.13, 1.12, 1.07 |
| | Views | 29, 30, 28 | 5, 6, 6 |

- Silent failures stall as long as before. Repair ends much sooner and takes far fewer views, but small calls pay more while it runs.
- The killed node is worse in two runs of three. Those runs were also slower before the fault, and the new commit's calm p99 was the higher
  one in all nine pairs. Three runs do not separate a slower failover from slower calm calls, and we traced neither.
- The killed node's run lasts 21 s longer, with the cores idle. That fits `close` now waiting 30 s for a killed rank on another machine.

## Faults again, at 215bcaa

Release unity builds ran alternately on one VM, with its memory touched first. Time ran out before the third round,
the new commit's second chassis, and the pause. That is too few runs to replace the manual's rows.

```sh
holdfast chaos --json --storing-rate=1GiB --seconds=12 --nodes 64 --ranks-per-node 8 --nodes-per-domain 8 \
  --blocks 8GiB --seed 1 --fault=kill:random=1@5    # or power:domain=1@5; then seed 2
```

| Fault | Figure | b7aa303 | 215bcaa |
|---|---|---|---|
| Node killed | Stall, ms | 159, 186 | 421, 97 |
| | Without blocks | 92, 97 | 288, 68 |
| | Longest calm call, ms | 63, 199 | 170, 123 |
| | Calm p99, ms | 5.8, 40 | 37, 7.8 |
| | Full copies, s | not within the run | 2.0, 1.8 |
| | Whole run, s | 30, 32 | 52, 51 |
| Chassis silent | Stall, ms | 331, 349 | 312 |
| | Calm p99, ms | 4.1, 6.8 | 23 |

No run broke a promise, no healthy rank got an error or was suspended, and every audit read every key.
The host was not steady: the VM's cores waited for it 21 and 59 s in the old commit's rounds, and 133 and 10 s in the new one's
(the last had only the kill). The 421 ms fell in the worst of these, which may explain it. We did not trace it.

## Speed, old against new

`holdfast bench --ranks 32 --mode calls --seconds 0.5`, alternately on one VM:

| Call | b7aa303 | 44f6216 |
|---|---|---|
| `get_into`, 1,000 a second | 168, 155, 171 | 159, 168, 168 |
| `put_if` | 113, 143, 144 | 119, 131, 152 |
| `put`, then `erase` | 68, 72, 73 | 64, 67, 70 |
| `add` | 47, 62, 50 | 57, 40, 51 |
| `erase_prefix` of a million keys, s | 2.24, 2.31, 2.43 | 0.48, 0.49, 0.45 |

Medians as multiples of Valkey's, at 3 copies and at the default. The old ones are from 6210979 on another VM, with runs of 1.5 s, not 1 s.
Their rows are in `bench/results` at b7aa303.

| Case | Clients | Old | 44f6216 |
|---|---|---|---|
| small-32 | 32 | 1.50, 1.36 | 1.44, 1.38 |
| small-1 | 32 | 1.36, 1.11 | 1.26, 1.05 |
| small-32 | 64 | 0.78, 0.66 | 0.64, 0.62 |
| small-1 | 64 | 1.12, 0.92 | 0.96, 0.92 |
| put-64k | 64 | 1.12, 0.88 | 1.18, 0.97 |
| put-1m | 64 | 1.45, 1.14 | 1.38, 1.10 |
| put-8m | 64 | 2.31, 1.83 | 2.24, 1.94 |
| get-64k | 64 | 0.68, 0.64 | 0.61, 0.59 |
| get-1m | 64 | 0.75, 0.75 | 0.69, 0.67 |
| get-8m | 64 | 1.05, 1.03 | 0.98, 1.00 |

Those ratios suggested a loss of up to 18%, so we ran the two commits alternately on one VM, at 3 copies. The loss is smaller, but real
for calls in flight together, single calls on 32 ranks and small blocks. We have not traced it.

| Case | Clients | b7aa303, calls/s | cb73217 | Median |
|---|---|---|---|---|
| small-32 | 32 | 1,077k, 1,085k, 1,056k | 979k, 1,036k, 988k | -8% |
| small-1 | 32 | 231k, 235k, 239k | 229k, 218k, 222k | -5% |
| small-32 | 64 | 637k, 605k, 574k | 596k, 556k, 580k | -4%, within the old range |
| small-1 | 64 | 219k, 212k, 206k | 247k, 195k, 219k | +3%, ranges overlap |
| get-64k | 64 | 205k, 208k, 195k | 192k, 193k, 201k | -6% |
| get-1m | 64 | 14.8k, 15.0k, 14.7k | 15.0k, 14.0k, 14.3k | -4% |
| put-8m, six runs | 64 | 489 to 547 | 552 to 570 | +5% |

The p99 of put-8m rose from 0.49-0.69 s to 0.67-0.88 s, and one of its new runs had one failed call; no old run had any.
One of the six runs beside Valkey had failed too. We kept the status of neither.

## Faults on the previous release

The same job, at full length. The 5% row uses 128 nodes of 4 ranks, and three hops come from a link budget of 64.

Every run in this table kept all five promises, and its audit read every key. Each figure is the worst
of its runs, and bold ones miss their target. The script makes five runs of each row, which takes three
hours; most rows here have fewer.

| Fault | Hops | Runs | Stall, ms | Target | Errors | Slowest call, ms | Repair | Requests | p99 | Full copies, s |
|---|---|---|---|---|---|---|---|---|---|---|
| A node killed † | 2 | 5 | 60 | 100 | 0 | 416 | 1.00 | 1.00 | 1.5 | 15 |
| | 3 | 5 | 77 | 100 | 0 | 527 | 1.00 | 1.01 | 1.3 | 14 |
| A node silent | 2 | 2 | 298 | 430 | 0 | 340 | 1.00 | 1.01 | 1.1 | 43 |
| | 3 | 3 | 339 | 430 | 0 | 339 | 1.00 | 1.04 | **4.4** | 43 |
| A chassis silent † | 2 | 5 | 331 | 430 | 0 | 458 | 1.00 | 1.08 | 1.6 | 44 |
| | 3 | 5 | 349 | 430 | 0 | 349 | 1.00 | 1.20 | 1.1 | 43 |
| Two nodes of one group silent | 2 | 2 | 630 | 3,000 | 0 | 630 | 1.01 | 1.02 | **2.7** | 43 |
| | 3 | 3 | 679 | 3,000 | 0 | 679 | 1.01 | 1.03 | **2.4** | 44 |
| A chassis and a node silent | 2 | 2 | 683 | 3,000 | 0 | 683 | 0.99 | 1.17 | **23** | 44 |
| | 3 | 3 | 852 | 3,000 | 0 | 852 | 0.99 | 1.49 | **18** | 44 |
| 5% of nodes silent | 2 | 2 | 606 | 3,000 | 0 | 606 | 0.99 | 1.09 | 1.6 | 43 |
| | 3 | 3 | 740 | 3,000 | 0 | 740 | 1.00 | 1.28 | 1.1 | 45 |
| A node paused for 20 s | 2 | 2 | 295 | | 0 | 326 | 1.04 | 1.02 | 1.6 | 26 |
| | 3 | 3 | 311 | | 0 | 311 | 1.05 | 1.04 | 2.4 | 26 |
| Every core computing, with 8 MiB bursts, for 10 minutes | 2 | 1 | 687 | | 0 | 687 | 163 KB | | | |
| Half the nodes cut off for 10 s | 2 | 2 | 11,252 | | 490,959 | 1,752 | | 3.3 | | 15 |
| | 3 | 3 | 11,293 | | 480,389 | 1,780 | | 3.4 | | 15 |

Repair is bytes copied over bytes lost, or for the pause over the bytes written to the node meanwhile
(target 1.1). Requests and p99 are over their calm values (targets 1.5 and 2). Full copies are due within
60 s, but the pause's runs end 35 s after it begins.

Rows marked † are from commit 923ba93, which did not yet pace dials and views, on a second machine of the same kind.
The first machine also ran light work, and its calm p99 varied from 2 to 30 ms, so a p99 ratio of 2 to 4 may be noise.

- A chassis and a node can leave ranges below three holders. Those are copied during the stall, so stalled calls
  count as in repair. Without those moments the ratio is 0.9.
- No healthy rank was suspended, but for one in the 10 minutes of computation, and in the cut-off
  half, where the side that kept the council suspended the other.
- A killed process closes its sockets only after Linux has freed its memory, which took 0.2 ms for
  each MB here. These ranks hold 70 MB. Expect a rank with gigabytes to stall keys as long as a silent one.
- A silent node's copies are rebuilt only after 30 s, in case it returns. Copying then takes 13 s.
- With every core computing, the stall is the time that the bursts' blocks took. Small calls took at most 381 ms.
- With half the job cut off, calls failed until it healed, and all data was then there.

### On 16 machines

The same job at 923ba93, on the [machines of the large runs](scale.md), whose links are
slow. No answer was wrong, and no call took over 2 s.

| Fault | Runs | Stall | Errors | Result |
|---|---|---|---|---|
| 32 nodes killed, one every 4 s | 5, and 2 with three hops | 2.8 s | 3,462 | Five audits read every key. **Two could not start**, probably as the add on their counter was refused: the survivors had filled their memory budgets |
| Every core computing, with bursts, for 2 minutes | 1 | 2.1 s | **836** | 8 healthy ranks were suspended, and 1.4 MB copied |

In the first row, the errors of the one run that was examined were nearly all `Full`. Three runs ended with every range in 4 chassis, and the others with up to 7 ranges in 3.

## Tidewater's load

Of the previous release, at 6210979. Default copies (4), 16-byte keys and 32-byte values. Each command follows `holdfast bench`; `$JOB`
is `--ranks 32 --value-size 32`. Runs lasted 3 to 8 s. Figures marked † were recorded at b9e4f2f or aaa519b and have not been
measured again.

| Measure | Goal | Result | Command |
|---|---|---|---|
| 600,000 gets and 150,000 puts a second | p99 under 5 ms | **Met on a quiet host**: 1.9, 1.9 and 2.8 ms. On a busy one, a run held the rate at 27 ms † | `$JOB --mode open --rate 23438` |
| Memory over key and value, for each copy of 40 million entries | 21 bytes | **Met**: 17.6 bytes † | `$JOB --keys 40000000 --gets 0 --skew 0 --seconds 8` |
| The same after 7 million overwrites | Flat | 0.2% more † | The same |
| Memory over the size of 1 MB blocks | 5% | **Met**: 0.3% † | `--ranks 32 --mode calls --value-size 1000000` |
| Memory after erasing everything | Freed | On a busy machine, 99.5% of blocks and 87% of a million small keys †. On 32 ranks, 77% of the small keys | `--ranks 16 --mode calls`, with and without that size |
| p99 of 47 small calls a second a rank, while each also moves an 8 MiB block a second | Twice calm | **Missed**: 2.6, 2.8 and 2.8 ms, against 0.64, 0.66 and 0.75 | `$JOB --keys 100000 --mode open --blocks 1` |
| Slowdown of a computing rank at 47 calls a second | 1% | **Missed**: 1.5, 3.2 and 9.9% † | `$JOB --keys 100000 --mode compute --pin` |

The peak rate takes every core that its ranks have, as they poll. The goal for overwrites was an hour,
which has not been run.

## Other figures of the previous release

- The manual still has start-up (6210979, and 44dfbed from 2,000 ranks), snapshots (27b6946) and languages (88f6e5c).
- When other tenants took 6 to 13% of the cores' time, small calls at 3 copies made 0.57 and 0.58 of Valkey's rate with 64 clients, and 0.94 and 0.57 with 32 (aaa519b).
- In profiles, the kernel had 54 to 61% of the time with 32 small calls in flight, and about 80% of a block's put.
- At 47 calls a second, a call cost 400 to 470 CPU-µs, mostly in wake-ups.
