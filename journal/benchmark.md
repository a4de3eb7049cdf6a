# A benchmark that is fair to the peer

The goal was twice Valkey Cluster's speed on the same work. Such a claim is easy to get by accident,
from a slow client or an untuned server, so most of the work went into the peer.
[docs/performance.md](../docs/performance.md) has the results.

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
gave 0.9 to 1.0 and 0.5 to 0.6 times Valkey, and the third 1.5 and 1.3, from one binary. The manual reports
those rounds, and not the first look. One suspect, not tested: a caller stops polling when a yield takes over
1 ms, and a stolen core looks just like that.

The same rounds corrected the BBR figure above. Against the baseline, which uses the machine's default, 1 MiB puts and
gets are only 7% faster, within the spread. Most of that 2.5 times was the other work on the machine.

## The slowest call

Timing every call showed `erase_prefix` at 8.4 s for a million keys, fifty times a scan. Each window of erases
came from one page, and so waited on one range. Windows that stride over all ranges took 2.5 s.
