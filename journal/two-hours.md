# Two hours on one machine

`bench/soak.py` at its defaults, with coding on and `HOLDFAST_MEMORY=1GiB`, at cd652151. That is before the pacing for busy processors.
32 ranks on 16 nodes held 3.3 GB on three cores, while the machine's other cores built and tested. One run.

It had 120 faults, 20 bursts and 40 snapshots, at 2,283 calls a second. **It failed on descriptors alone.**

| Measure | Result | Limit |
|---|---|---|
| Promises | All five kept; 2.8 million calls checked | |
| Healthy ranks suspended | 0 | |
| Longest stall: a small call; a block | 0.83 s; 3.46 s | |
| Slowest call | 1.83 s | 2 s |
| Restored into 10 nodes | None of 4,110 audited keys and 1,866 blocks differ | |
| Memory, last round against the second | 1.07 | 1.1 |
| p99 | 0.98; rounds ranged from 39 to 130 ms | 1.5 |
| Descriptors | **1.17** | 1.1 |

The job's descriptors, in every second round of 20: 2,794, 3,061, 3,192, 3,406, 3,523, 3,461, 3,267, 3,111, 3,069, 3,279.
They rise for an hour and then fall for 40 minutes, which a steady leak would not do. I guess at links that open on demand and close when a rank
restarts, but the script counts only the total, so that is not shown. The next run should count them by kind.

Repair moved 249 GB, which is 76 times the data. A block is rewritten whole when too many of its keepers are away, and here a quarter of the job left 40 times.
