# Overload

You may offer Holdfast any load. It sends only what the network and the other ranks keep up with, and the rest waits in
the calling process.

| If you | Then |
|---|---|
| Start more than the job can do at once | Calls take longer. They are served oldest first. Small calls pass large ones, and a blocking call passes a flood. |
| Start more than it can do in 1.6 s | The rest end `Unavailable`, unsent, puts and gets alike. While that goes on, a call waits 0.8 s at most. One that you repeat goes ahead. |
| Set [`retry_for`](../docs/api.md#calls-that-wait) | Nothing is turned away before that time is nearly up, so a burst takes as long as the links need. |
| Flood one range, or call one that is down | Only that range's calls wait. Those for ranges that are down end at once beyond 2,048 calls, or 1/32 of the memory budget. |
| Fill your [share of memory](../docs/settings.md#memory) with calls, or go on starting them after a queue has stood for 0.8 s or one was turned away | Starting more waits for room. |
| Put or get a block that the links cannot move in time | It ends `Unavailable`. A put has 1.6 s, so 64 MiB needs about 0.4 Gbit/s. A get that is repeated within 2 s, or a put of the same bytes within 30 s, goes on from where it was. If you do not repeat such puts, others of that size may be held back, for up to 10 s. |
| Put blocks over a slow link | Only they are slow. Other ranks' blocks, and repair, pass them. |
| Keep many waits | Old ones are checked less often, down to every 16 s, and checks take turns with other calls. A write wakes them at once. |
| Get one block on many ranks at once | They pull it from each other. It enters each node once, and takes two to three times as long as for one rank. Those behind a reader on a slow link pass it. |
| Fill a link that a repair or a `leave` needs | Calls keep a third of that link, or a fifth while data is on too few nodes or a rank is leaving. If they ask for more, most of those of 1 KiB or more end `Unavailable`. |
| Restore large values over slow links | Each has as long as `HOLDFAST_TIMEOUT`. |

There is nothing to set. [The architecture](../docs/contributing/architecture/flow-control.md) says how it works.

## Measured

These figures are of release 0.4.0 or earlier.

Real processes at default settings, 8 nodes unless stated. Each case had 3 cores of a busy 32-core virtual machine, so shares of the capacity differ by a quarter between runs.
Links are shaped, with queues of 20 and 500 ms. [bench/overload](../bench/overload/README.md) defines each case and figure.

```sh
python3 bench/overload sweep
```

The figures are the worst case of one sweep. A span is that of all runs, where a case that missed its goal was run again. No get returned a wrong value, and no healthy rank was suspended.

| Load | Goal | Result |
|---|---|---|
| Open loop at 2 or 10 times the capacity, shaped links: puts of up to 1 MB | 80% of the capacity | 99% or more, but for 16 KB on 1 Gbit/s: **75** to 99% |
| The same with puts of 16 MiB | 80% | **74** to 92% |
| The same with gets of 16 KB: from ranks; from guests | 80% | **71** to 83%; **53 to 64%** |
| The same on loopback: small puts; small gets; puts of 1 MB | 80% | 90%; **71** to 84%; **66 to 77%** |
| Writes that end `Unknown`, in any case | Under 1% | 0.1% |
| A burst of 2,000 puts or gets of 16 KB from each rank, or puts from guests | Calm in 1 s; 1.1 times the bytes needed | Calm at once; 1.03 |
| Huge batches of puts, repeated until done: on 1 Gbit/s; on loopback | 1.25 times well-sized ones | 1.17 to **1.29**; 0.93 |
| The same with gets: of 100 KB; of 1 MB | The same | 1.05; **unfinished after twice the time** |
| Links at half speed for 10 s | Calm in 2 s | 1.2 s |
| A light caller beside floods of 1 MB, 1 Gbit/s | No errors; p99 of 50 ms | None; 50 to **60 ms** |
| A put of 64 MiB on 1 Gbit/s: from a rank; from a guest | 2 s | 0.68 s; 0.75 s |
| Restoring 64 MiB on 100 Mbit/s | Works | 6.3 s |
| Puts of 1 MB while a rank rejoins | No errors | None |
| Abandoned waits | Cancelled | Cancelled |
| Memory under floods, slow or stopped guests, and fragmentation | The budget, and 32 MiB | 6 MiB over |
| The longest call on 2 cores beside 4 busy processes | 2 s | 1.82 s |
| The longest until a queue's caller had a result, in five runs since those fixes, 1 Gbit/s: floods of gets of 30 KB; of 1 MB; puts of 16 MiB | 2 s | 1.80 s; 1.95 s; 1.69 s |
| The same in all other cases | 2 s | 1.8 s |
| A node fails at 0.8 or 2 times the capacity, 1 Gbit/s: time with under half the goodput | 2 s | 0.5 s |
| The same on 100 Mbit/s, where repair shares the links | 2 s | 1.2 s |

Small calls on loopback are never really offered at 10 times the capacity, as their caller is made to wait. The cases with gets of 1 MB
have so few keys that gets share transfers, which overstates their capacity.

### Large jobs

Simulated, with `holdfast sim overload`. The journal has the options, for [hot ranges](hops-admit.md) and for [refusals](who-is-refused.md).

| Load | Result |
|---|---|
| 1,024 ranks flood a few ranges through hops | 0.3% of writes end `Unknown` at most. No light call fails, and no rank is suspended |
| 2,048 ranks, at 2 and 5 times what their ports carry | 53% of puts and 59% of gets are served, and 22% and 26%. A repeated call is served within 1.91 s |

### Repair in a flood

40 nodes on 10 Mbit/s hold 4 MB in each range, and are offered puts of 4 KB. The figures are seconds, the worst of two or three runs of
`python3 bench/overload repair times=0,0.85,4.7`, with `count=1` and `fault=leave` for the last rows. Up to four runs shared four cores.

| Until | The links' limit | No load | 0.85 of the capacity | 4.7 times | Goal |
|---|---|---|---|---|---|
| Keys are on three nodes again, after two holders are killed | 6.7 | 7.3 | 8.9 | **10.8** | 1.25 times that with no load |
| Copies are full after that | 13.4 | 14.1 | 26 | 30 | 3 times |
| Copies are full, after one is killed | 6.7 | 7.0 (one run) | 18 | 20 | 3 times |
| A node has left | 6.7 | 7.0 (one run) | 11 | 12 | 3 times |

![Goodput against offered load, beside Valkey Cluster](overload.svg)

That is one run of `python3 bench/overload curve`, with 3 copies each and 4 cores a case. On shaped links Valkey's goodput falls to nothing unless its client
sheds calls. On loopback Valkey has the higher capacity.

A job with room serves what it is given. `python3 bench/calm.py` offers idle jobs values of 8 bytes to 64 MiB, singly, in batches and from many threads, at round trips of
0 to 20 ms, from ranks and guests, on idle and busy cores. On 4 cores, all of its 680 loads were served in full. The closest were 64 MB in all, which took up to 1.5 s of their 1.6.

## Limits

- In a job of thousands of ranks, a few machines that cannot carry their share make calls to their ranges fail until they are suspended.
  [scale.md](scale-0.4.0.md) has such a run.
- Calls under 1 KiB do not yield to repair. A flood of them makes keys return about twice as late (simulated).
- On links of 5 to 20 Mbit/s, a flood of puts can leave over 1% of them `Unknown`, mostly if the links slow down in its midst: about 1 seed in 300 of `holdfast sim --overload-alone`.
- Gets are told apart by their keys, digits aside. A small get waits behind its rank's flood of large ones only if its key is like theirs, or of a new kind.
- Calls with `retry_for` to a range that is down keep their share of memory, and other calls may have to wait for it.
- A guest's block crosses to its gateway before it moves on, so it needs the time of two transfers.
