# Fast blocks: lent pages, warm buffers, and a core that is shared

This supersedes the order of blocks in [moving-blocks.md](moving-blocks.md), and adds to the pool of [storage.md](storage.md).
Unless a figure says otherwise it is the median of three alternating runs on an otherwise idle VM with 32 cores: `holdfast bench --ranks 64 --copies 3`
with the cases of `bench/compare.py`, for 0.7 s over 1 GiB. Each table is from one VM, and VMs differ by 20%, so compare only within a table.
Differences under 7% are noise. Variants were switches in throwaway builds.

## The result

`bench/compare.py --seconds 1`, with Valkey in the shapes of the last sweep. "Before" is the ratio of [the last measurement](measurements.md).

| Case | Valkey, calls/s | Holdfast | Ratio | Before | Target |
|---|---|---|---|---|---|
| get-64k | 306,567 to 337,169 | 289,836 to 348,240 | **0.98** | 0.61 | 1.2 |
| get-1m | 18,177 to 21,133 | 26,155 to 32,431 | 1.61 | 0.69 | 1.5 |
| get-8m | 1,691 to 1,915 | 2,633 to 2,947 | 1.57 | 0.98 | |
| put-64k | 50,804 to 65,079 | 80,960 to 110,806 | **1.66** | 1.18 | 2 |
| put-1m | 3,091 to 3,736 | 6,185 to 7,554 | 2.04 | 1.38 | 2 |
| put-8m | 231 to 252 | 836 to 875 | 3.49 | 2.24 | 2.5 |

The rows for 64 KiB also have the mended poller (`bf6eac8`). They miss because they are bound by messages, not bytes: in a profile of the gets
the kernel has 70%, but copying only 8%, pinning pages 2% and the checksum 2%. The rest is spread over TCP and the scheduler, with no entry above 6%. A get
is six messages where Valkey's is a share of two, and 16 calls go to 16 ranks.

## The roofline

Plain TCP streams carried only 1.07 times Valkey's gets of 1 MiB. So no tuning could reach 1.5: a copy had to go. A microbenchmark on four busy cores, in CPU-µs a MiB at both ends:

| Size of a send | `send` | `vmsplice` | `vmsplice` from huge pages |
|---|---|---|---|
| 64 KiB | 425 to 508 | 381 to 412 | 403 to 430 |
| 1 MiB | 350 to 360 | 274 to 287 | 193 to 207 |

**Four cores misled us.** There the two copies were 22% of a get's profile, and wake-ups most of the rest, so we first went for fewer and larger steps. With all 32 cores at work
a MiB costs three times as much, and only the copies count. The likely limit is memory traffic; the VM has no counters to show it.

| Each row adds to the one above | get-64k, GB/s | get-1m | put-1m |
|---|---|---|---|
| At the start | 13.4 | 15.7 | 5.3 |
| A frame's head is read in 1 KiB, so that its value is not copied twice | 13.9 | 16.1 | 5.4 |
| Pieces, slices and reads of 1 MiB | 13.9 | 16.9 | 5.4 |
| A receive buffer of 2 MiB from the start | 13.8 | 17.1 | 5.5 |
| (Aside: no wake-up before a whole piece is there, by `SO_RCVLOWAT`) | 13.7 | 17.0 | 5.4 |
| (Aside: turns of 2 MiB) | 14.0 | 16.5 | 5.5 |
| **`vmsplice`** | 17.7 | 29.2 | 8.1 |
| Huge pages | 18.1 | 30.3 | 8.3 |

We kept the short head and `vmsplice`. Huge pages gain 3% here, and their first touch [stalls a rank](storage.md#huge-pages-lost).

## Lending pages safely

`vmsplice` gives the socket references to our pages. On one machine the kernel reads them only when the receiver does, which for a paused rank is any time later.

| When may the memory be used again? | Verdict |
|---|---|
| When TCP has acknowledged it, or `MSG_ZEROCOPY` says so | An acknowledgement says nothing on loopback or between containers, and `MSG_ZEROCOPY` copies there. Not measured. |
| At once, and let the checksum catch a change | A hot key would break links all the time, and one time in 2^32 give a wrong answer |
| Never: give every lent page back to the kernel | Every put would fault all its pages in again |
| **When the receiver says that it has read them** | Chosen |

A receipt rides on any packet of the same connection, such as a block's `Release`, and goes alone only after 1 MiB. So a lone value costs no packet. A loan with no receipt after
0.5 to 1 s, or whose connection closes, is written off: when that value is freed its pages go back to the kernel, which keeps them for the socket. So only whole pages are lent.
With that rule taken out, two tests of `lent_pages_test.cpp` fail. In a process that has locked its memory the kernel refuses to take pages back, and only the checksum is left.

`splice` cannot be told not to raise `SIGPIPE`, and runs on the application's threads, so the signal is held and taken. Whatever `splice` does not send goes to a plain `send`,
which reports the error or the full socket. That is also the way out where a sandbox refuses `vmsplice`.

| Built properly, alone | get-64k | get-1m | get-8m | put-64k | put-1m | put-8m |
|---|---|---|---|---|---|---|
| Copied, GB/s | 12.5 | 13.6 | 13.9 | 4.2 | 4.3 | 3.4 |
| Lent | 15.3 | 20.7 | 20.4 | 5.8 | 6.1 | 4.6 |

A pipe of 1 MiB gained up to 10% more, and one of 256 KiB nothing. All the pipes of a user share 64 MiB, beyond which every new one gets two pages. So 64 ranks would
spoil the user's other programs, and the pipe keeps its default size. None of this was measured on a real network card.

## A buffer that is still in the cache

A reader with four gets under way filled four buffers by turns, and none was in the cache. Two rules mend that, and neither works alone.

| | get-1m, GB/s | put-1m |
|---|---|---|
| Neither, and no yields | 22.5 | 6.5 |
| An answer gets its memory when its first piece comes | 20.0 | 6.1 |
| A connection reads four slices in a row | 20.7 | |
| Both | 27.2 | 6.1 |
| **Both, and writes of 1 MiB** | 28.8 | 6.4 |
| The same with reads of 1 MiB | 28.8 | 6.9 |

All rows but the first have the yields below. Reads of 1 MiB raised a small call's p99 from 1.6 to 2.1 ms. Pieces of 1 MiB gained nothing by themselves, and would make each link of a chain wait for a whole block of that size.

## Not built

| Design | Why |
|---|---|
| Receiving into the buffer of `get_into` | An earlier prototype gained 14 to 17%. But a get that failed half way would have overwritten the caller's array, which today it leaves alone. And that reader could not pass a hot block on after its call had returned. |
| Sending from the caller's buffer | The copy is 7% of a put's profile. Queues and tasks promise to copy at once, and a blocking put may return `Unknown` while its bytes are still wanted. |
| Blocks served by any holder | It was meant to make up for one leader in each replica group, which was not built. |

## Small calls beside blocks

32 ranks make 47 small calls a second, and each moves one block of 8 MiB a second (`--mode open --blocks 1`). A calm p99 is 0.8 to 0.9 ms.
We guessed that a call waited for a slice of 256 KiB. It waited for the scheduler: the kernel wakes a thread on its waker's core, and lets the waker use up 3 ms.
The last column is the median block while every core also computes (`--mode compute --pin`).

| | Small p99, ms | Block, ms |
|---|---|---|
| No yields | 3.0 to 3.4 | 22 |
| A time slice of 0.1 ms for the rank's thread (`sched_setattr`) | 2.8 | |
| The same with slices of 64 KiB | 3.3 | |
| A yield after each slice, which rests by the poller's rule (`5daa720`) | 1.6 | 31 |
| The same, and in a put's copy | 1.3 | |
| After one slow yield, a rest of 1,000 times as long (`74248f7`) | 2.6 | 20 |
| **A rest that grows fourfold with each slow yield, and shrinks with each quick one** | 1.6 (1.4 to 2.0) | 20 |

The rows are from four VMs. Side by side with the row above it, the last one makes a block beside computation 5% slower and changes no throughput. `compare.py` ran before that last change.

Erasing blocks unmapped them in the same turn, at 4 GB/s. Now the rank gives memory back in steps, between its other work. In `bench/erased_blocks.py` each of 8 ranks frees 1 GiB, and a calm p99 is 1.1 to 3.1 ms:

| | p99 in the next 0.3 s, ms |
|---|---|
| At once | 268 |
| 2 MiB each millisecond | 27 |
| 256 KiB each 0.25 ms | 4.1 |
| **256 KiB, and a rest of four times what that took** | 3.3 |

The last row was 1.3, 2.3 and 2.7 times its own calm p99, so the goal of twice is **missed**. We did not trace the rest.

## Puts that failed in a job with room

Two of twelve closed-loop runs of 8 MiB puts had failed calls. 32 ranks on four cores showed it in every run, with a median of 0.2 s and a p99 of 1.2 s. A trace of the late blocks found two causes.

1. **Blocks under way went before new ones.** A closed loop piles up at the busiest replica group, whose ranks always have blocks under way for each other. So the whole
   queue stood in front of one rank's own new blocks, which are a third of what it moves, and they waited three times as long.
2. **A slow follower pulled its block twice.** After 0.8 s the primary offers it again. It had forgotten the block's name by then, so the follower saw a second block.

Plain order of age mends the first, but costs goodput under overload, where a queue is cheapest before any bytes have moved. So blocks under way have a head start, and go first again once one has been late.

| Head start | Real, 32 ranks on 4 cores: failed calls in two runs; p99, s | Simulated overload, 1 MB puts a second | The same with `--skew 2` |
|---|---|---|---|
| None | 0, 0; 0.77, 0.91 | 127 | 130 |
| 100 ms | | 134 | 132 |
| **250 ms** | 0, 0; 1.11, 1.01 | 155 | 135 |
| 500 ms | | 154 | 148 |
| Without limit, as before | 41, 3; 1.34, 1.05 | 161 | 141 |

The simulated figures are means of four seeds of `holdfast sim overload --gigabits 1 --seconds 12`, at 1,800 and 500 puts a second. So the price is 4%. Puts and gets of 8 MB did not move.
With all of this page, 21 runs of the original load had no failed call, and the slowest took 0.99 s. A closed loop with more in flight can still queue for longer than a put has.

## `shaped_blocks`

That scenario demands that one value above 32 MiB gets through links of 2 Gbit/s. A chain carries 64 MiB in 0.27 s, a put had 1.3 s, and the scenario offers
50 to 100 MiB of puts a second, which with their copies is about a fifth of the eight ports. So the links can carry it, and progress was not thrown away: its puts are tried once.

What runs out is the processor. The shaper cuts traffic into packets of 18 KB behind one lock, sending through it is half of the scenario's profile, and the scenario needs 1.7 cores.
The failing runs had `--jobs 4` on four cores. With seeds 61 to 64 on four cores:

| | With pages copied | With all of this page |
|---|---|---|
| One scenario at a time | 2 of 2 kept | 4 of 4 kept, each with 4 or more such values written |
| Four at a time | 0 of 4 | 0 of 4 |

So the scenario is right about the links, but needs two cores to itself. `run.py` does not see to that: with two cores it runs two scenarios at once.
