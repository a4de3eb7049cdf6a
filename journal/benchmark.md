# A benchmark that is fair to the peer

The goal was twice Valkey Cluster's speed on the same work. Such a claim is easy to get by accident,
from a slow client or an untuned server, so most of the work went into the peer.
[docs/performance.md](performance-0.4.0.md) has the results.

## One client, two targets

Key choice, value making, checks, timing and accounting are one piece of code. Holdfast and Valkey
differ only in a class with `get`, `put` and `collect`. The clients keep in step through the store that they
measure, so the same program runs under a launcher on many machines.

The Valkey client is our own, on epoll. `valkey-benchmark` checks no answers and cannot pair a
`WAIT` with each batch of `SET`s. Ours writes all calls for a shard at once, gets first, and shares one
`WAIT 2` among the puts.

Checks must be able to fail: the tests give the client stores that forget, ignore overwrites, flip
a bit and mix up keys. A full check of staleness needs a history, which would slow both sides, so the benchmark
catches only answers older than the client's own acknowledged puts.

## What the sweep changed

Small calls, 64 clients, 32 in flight each, in thousands of calls a second. One 1.5 s run each, on 32 cores.

| Shards x I/O threads | Sliding window | Batches of 32 | Window, gets on their own connection | Batches, the same |
|---|---|---|---|---|
| 4 x 1 | 507 | 597 | 284 | 447 |
| 8 x 1 | 497 | 513 | 356 | 423 |
| 16 x 1 | 573 | 518 | 438 | 434 |
| 32 x 1 | 517 | 398 | 518 | 317 |
| 8 x 2 | 522 | 534 | | |
| 4 x 4 | 503 | 777 | 538 | 554 |
| 2 x 8 | 438 | **803** | | |

- The obvious set-up, 8 plain shards, would have flattered us by more than half. Few shards with I/O threads win,
  because a batch of 32 then needs two writes and not eight. That is also why Holdfast cannot match it with
  many ranks: every rank is a shard.
- We guessed that gets stuck behind a `WAIT` were Valkey's weak point, and gave them their own connections.
  That was slower in all but two of ten pairs: the smaller batches cost more.
- No one set-up wins every case. Puts of blocks want 16 or 32 shards, and gets want I/O threads, so each case
  has its own. A real cluster would have to choose one.
- The first five shapes were swept before the check was made cheaper (below), which understates their
  large gets by up to a tenth. The winner there leads by more than that.

## What went wrong

- **Valkey 9.1.0 hung** on pipelined 1 MiB puts. `CLIENT LIST` showed an unblocked client with a whole
  `SET` in its query buffer, half parsed, that had arrived behind a `WAIT`. Our client now holds large
  puts back until the connection's earlier `WAIT` is answered. Valkey would not have run them sooner, and
  64 clients keep it busy, but this may cost it a little.
- **BBR.** This kernel's default congestion control paces with timers, which is slow on loopback: on a busy
  machine, one run of 1 MiB puts went from 3.1 to 7.7 GB/s with Reno. Holdfast's sockets now avoid BBR. Valkey
  cannot, so the comparison runs in a network namespace whose default is Reno.
- **The check was a tenth of a large get.** It compared each value with a second, cold copy of the same size.
  That hid differences between the systems. Values now repeat one page under a stamp for each page.
- **Memory after an erase** first read 1.3 GB, because it was weighed before the pool of freed blocks had
  timed out.
- **The compute-bound slowdown** compares work done before `open` with work done beside the store. On a
  VM whose cores are shared with other tenants, that ratio moves by more than the 1% in question.

## The number of ranks decides the small-call result

The workload that we started from has 64 clients. On 32 cores that is two ranks a core, each of which
is also a server, so a message often waits for its rank to be scheduled. A real job has one rank a
core. We added that case after seeing the first results, and it favours us, so both are reported.

## The host decides it too

A first look with one rank a core, on a quiet host, gave 1,115,000 calls a second against Valkey's 721,000,
and 222,000 against 163,000 one at a time. The three alternating rounds then fell on a busy host. Two
gave 0.9 to 1.0 and 0.5 to 0.6 times Valkey, and the third 1.5 and 1.3, from one binary. The manual first reported
those rounds, and not the first look; commit b7aa303 has them as `rounds-busy-host.csv`. One suspect, not tested: a caller stops polling when a yield takes over
1 ms, and a stolen core looks just like that.

The same rounds corrected the BBR figure above. Against the baseline, which uses the machine's default, 1 MiB puts and
gets are only 7% faster, within the spread. Most of that 2.5 times was the other work on the machine.

## The slowest call

Timing every call showed `erase_prefix` at 8.4 s for a million keys, fifty times a scan. Each window of erases
came from one page, and so waited on one range. Windows that stride over all ranges took 2.5 s.

## The release against 6210979

The work after the release (eb9fe79) changed the event loop, the links and replication, so we checked that it cost
no speed. The two commits alternated three times on one idle VM, each with its own build and its own runs of Valkey.
A run was one round of `bench/compare.py --seconds 1.5` on the stored sweep, and then the manual's other commands for
as long as 222 s allowed. That left out the computing rank and start-up beyond 1,000 ranks. No run was repeated or dropped.
The cores waited for the host 1.2, 0.8 and 0.2% of their time in the release's runs, and 1.7, 0.1 and 0.2% in the others.
The release's runs are in `bench/results/*/rounds-eb9fe79.csv` at commit b7aa303.

| Case | eb9fe79, 3 copies: median (worst to best) | 6210979 | New over old | The same, default copies | The same, Valkey |
|---|---|---|---|---|---|
| `small-32`, 64 clients | 668 k/s (557 to 677) | 709 k/s (642 to 710) | 1.06 | 1.14 | 1.07 |
| `small-1`, 64 clients | 200 k/s (183 to 244) | 247 k/s (246 to 249) | 1.24 | 1.20 | 1.22 |
| `put-64k`, 64 clients | 4.9 GB/s (4.4 to 5.0) | 5.0 GB/s (4.7 to 5.0) | 1.01 | 1.02 | 1.00 |
| `put-1m`, 64 clients | 5.4 GB/s (5.3 to 5.6) | 5.7 GB/s (5.4 to 5.8) | 1.04 | 1.03 | 1.01 |
| `put-8m`, 64 clients | 5.1 GB/s (5.1 to 5.7) | 5.3 GB/s (5.1 to 5.4) | 1.03 | 1.02 | 0.94 |
| `get-64k`, 64 clients | 14.7 GB/s (14.6 to 15.2) | 15.1 GB/s (13.8 to 15.1) | 1.03 | 1.02 | 0.98 |
| `get-1m`, 64 clients | 17.4 GB/s (16.3 to 17.5) | 16.4 GB/s (15.9 to 17.1) | 0.94 | 1.05 | 0.99 |
| `get-8m`, 64 clients | 16.4 GB/s (15.4 to 16.6) | 17.1 GB/s (17.0 to 17.8) | 1.04 | 1.02 | 0.99 |
| `small-32`, 32 clients | 1,144 k/s (1,115 to 1,244) | 1,137 k/s (1,131 to 1,166) | 0.99 | 0.96 | 0.93 |
| `small-1`, 32 clients | 262 k/s (243 to 263) | 263 k/s (254 to 266) | 1.01 | 1.01 | 1.03 |

Valkey did not change, so the last column is the noise. It explains the apparent gains with 64 clients.

| Each run, in order | eb9fe79 | 6210979 |
|---|---|---|
| p99 at 750,000 calls a second, ms | 2.69, 2.65, 2.75 | 2.79, 1.85, 1.88 |
| p99 at 47 calls a second a rank, ms | 0.64, 0.66, 0.71 | 0.75, 0.64, 0.66 |
| The same beside 8 MiB blocks, ms | 2.69, 2.85, 2.49 | 2.82, 2.82, 2.59 |
| `get_into`, thousands a second | 220, 242, 243 | 209, 232, 211 |
| `put_if` | 192, 220, 222 | 216, 210, 198 |
| `put`, then `erase` | 81, 115, 109 | 100, 104, 107 |
| `add` | 62, 75, 69 | 56, 80, 55 |
| `wait`, median µs | 950, 827, 754 | 885, 770, 958 |
| `scan`, s | 0.14, 0.16, 0.15 | 0.18, 0.15, 0.12 |
| `snapshot`, s | 0.10, 0.11, 0.10 | 0.11, 0.10, 0.11 |
| `erase_prefix`, s | 1.94, 2.05, 1.89 | 1.97, 2.02, 2.12 |
| Idle share of a core at 64 ranks, % | 0.08, 0.09, 0.08 | 0.09, 0.08, 0.09 |
| The same at 1,000 ranks, median | 0.054, 0.053, 0.053 | 0.060, 0.054, 0.057 |
| Slowest `open` of 1,000 ranks, s | 0.14, 0.14, 0.15 | 0.16, 0.13, 0.17 |

- No rate of Holdfast's lies wholly below the release's range. The medians of `get_into` and `add` are 13 and 19% lower, but those
  runs last 1.25 s and overlap, and `small-1`, which also makes one call at a time, did not move. Three runs cannot rule out a small loss.
- An idle rank among 1,000 used more in every run, by 8% at the median. It is still well under the goal of 0.1%.
- The manual's ratios for small calls were 0.6 to 0.9, and are now 0.8 to 1.5. **That is the quiet host, not the code**: the release does as well on it.
- One of Valkey's `put-8m` runs reported 8,685 CPU-µs a call, against 58,000 to 79,000 in the other five. We don't know why. Its rate was ordinary.
