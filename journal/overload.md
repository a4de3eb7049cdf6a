# The 2 s bound on overloaded processors

## The problem

Three tests broke P4, all with too few processors and none with a wrong answer: half of 512 ranks cut
off for 10 s, ten minutes with every core computing, and 18 ranks on one core. The blame had gone to
retries during the cut, but cutting those to a quarter did not keep the bound.

All figures are from one 32-core virtual machine on which compilers also ran. Most rows are one run,
so only large differences mean anything.

```sh
bench/faults.py --out results --runs 1 --route default beyond
```

## Where a late call's time went

Scratch timers around each step of the loop, and `perf`, showed this at eb9fe79:

- **Every call over 1.8 s ended in the second after the heal**, and none during the cut. At the heal each
  rank has about 300 calls pending, a hundred views to fetch and its links to dial again, all at once.
- The worst stays in the library took 400 to 480 ms on 22 to 24 ms of processor time. No one step
  was slow. A rank that was behind polled its sockets up to eight times before each flush, and a submit
  flushed up to four times.
- A caller waited up to 357 ms for the lock, and that time was not counted against its deadline.
- The profile of the heal, taken later at 4e26ea0, is flat. Over half is the kernel, mostly in `send`, and no function of ours
  takes 1%. There was no hot spot to remove.
- Calls were sent again 1.08 million times. Each view
  with a suspension woke every call that had taken a detour, and then again 60 ms later.

## What was tried

Each row adds to the one above.

| Change | Calls over 2 s | Slowest, ms | Sent again | Peak requests over calm |
|---|---|---|---|---|
| None (eb9fe79), two runs, the second with the timers | 1,214 and 210 | 2,617 and 2,244 | 1,080,000 | 5.6 and 5.8 |
| One extra poll, not eight; deadlines count from the call's start | 331 | 2,384 | 1,077,000 | 5.9 |
| A retry budget | 45 | 2,224 | 254,000 | 3.9 |
| Timers follow the answers' times (4e26ea0) | 44 | 2,159 | 242,000 | 3.7 |
| The same with the timers and `perf`, a fifth of the cores taken by others | 1,081 | 2,544 | 257,000 | 3.4 |
| Give up sooner when cut off or late (ca6d001) | **0** | 1,676 | 244,000 | 3.3 |
| The same with three hops | **0** | 1,627 | 309,000 | 3.4 |
| At 22a3b3f, seed 2 | **0** | 1,685 | 231,000 | 3.5 |
| At 2f46436, seed 2, three hops | **0** | 1,681 | 344,000 | 3.6 |

**The loop alone did nothing that one run can show.** It stays, as it is what makes the deadline mean what it says.

**The budget** (`peer/retry_budget.h`) cut repeats to a quarter, and writes that reached a primary's
tail twice from 134,000 to 8,000. A repeat costs one token. Four answers earn one, and so do 100 ms;
48 can be saved. Settles and the repeats that views cause pay too.

- A call's first change of generation is free, so a failover never waits for tokens.
- A retry that rescues a stuck call earns two, so a backlog drains in a few round trips. At first any
  answer to a repeated call earned two. But an answer does not say which attempt it is to, so on a
  slow network needless repeats would have paid for themselves. Hence the condition that the call was
  stuck, and timers no shorter than answers have lately taken (`peer/round_trips.h`).
- Gating by range was not built: an origin calls each range only every 7 s.

**The budget did not keep the bound.** The peak is the job's own backlog, which has a right to be sent.
With a thousand threads on 32 cores each wake-up costs up to 100 ms, and an outcome needs several.

**So the margin grows when it will be needed** (`peer/haste.h`). The obvious signal, the rank's own late
timers, comes late here: no step of the loop is slow until the heal. The signal that comes
first is that calls keep expiring. Either one moves the give-up time from 1.6 s towards 1 s, for calls
under way too. The two signals were not measured apart.

The price is more errors while the job is cut: 490,000 against 310,000, as the load repeats its probes
sooner. The stall did not change. To keep a job that is only slow from losing all its answers, expiries never
shorten the limit below what answers have lately taken, and large values' expiries do not count.

Not built:

| Idea | Why not |
|---|---|
| Fail at once when cut off | Callers that repeat a failed call would spin; the load's probes would come every 10 ms |
| Hand back expiries without the lock | An unknown write needs its ticket from the origin, and the caller's thread is often in another call anyway |

## Eighteen ranks on one core

```sh
taskset -c 22 tests/promises/run.py --seed 31 --jobs 3 full_queue floods during_repair  # and 32, 33
```

| Change | `during_repair` | `floods` | `full_queue` |
|---|---|---|---|
| ca6d001, beside a 512-rank run | 1 of 3 kept, 2.15 s | 1 of 3, 2.44 s | 0 of 3, 4.2 s |
| Copying values counts against the deadline (e5adc77), two sets | 6 of 6, 1.72 s | Spoilt by a slow refusal in Python, since fixed | 0 of 6, 3.2 s |
| A submit stops at 1 s, not 1.2 (a4fb861) | 3 of 3, 1.76 s | 3 of 3, 1.65 s | 2 of 3, 2.83 s |
| At most 16,384 calls expire in a tick (22a3b3f) | 3 of 3, 1.65 s | 3 of 3, 1.61 s | 2 of 3, 2.52 s |
| That limit removed again (3947613) | 3 of 3, 1.70 s | 3 of 3, 1.61 s | **1 of 3, 2.34 s** |

`full_queue` still breaks the bound there. One submit of 131,072 calls needs 150 to 250 ms of processor
time in the library, and its rank gets about a tenth of the core. Python's side adds up to 1.1 s that the
library cannot see. In one run two gets ended 0.8 s late while another thread collected in a loop. The wait for
the interpreter's lock was the suspect; [Python's share](#pythons-share) has what was found.

**The limit on expiries was a mistake.** It was a guess from one get that took 2.4 s and 160 ms of processor
time, and showed no clear gain. It also broke a rule that nothing stated: a caller at its backstop takes
one more turn, which must end its call. A write behind a flood then came back `unknown` with no ticket, and
could never be settled. The outside check found that. A comment and a test now state the rule.

The test written for the submit's limit failed at once: the loop read the clock before its slow turn and
not after, so a submit always ran one turn more than it should.

## Python's share

```sh
taskset -c 24 tests/promises/run.py --jobs 1 --repeat 4 crowded_queues  # and starved_queues
```

**The interpreter's lock was the smallest of three causes.** Scratch timers in one run of `crowded_queues` at 923ba93 showed:

| Step of a submit of 131,072 gets | Processor time, ms | Elapsed, s |
|---|---|---|
| Converting the calls and filling the map of tags, before the library's clock starts | 25 to 60 | 0.3 to 1.4 |
| In the library, which stops starting calls at 1 s | 50 to 180 | 1.0 to 2.3 |
| Freeing the arguments, in the last collect | Not measured | Up to 0.24 |

Only one stay of over 1.9 s had waited more than 0.1 s for the lock (0.49 s). The others were late inside
the library, probably behind the turn in which a whole flood expires. The garbage collector was not measured.

Each row adds to the one above. Other work kept the load average at 35 to 60.

| Change | `crowded_queues`: kept, slowest | `starved_queues` |
|---|---|---|
| None | 0 of 4, 3.52 s | 5 of 8, 2.51 s |
| Yield the lock every 15 ms; limit the conversion; one map entry for a submit | 0 of 3, 3.38 s | |
| Start 4,096 calls at a time, until 600 ms after the call began | 2 of 6, 2.35 s | |
| The same with a 200 µs sleep between slices (not kept) | 2 of 3, 2.32 s | |
| The same with 400 ms and no sleep (not kept) | 2 of 3, 2.07 s | |
| Stop once the thread has been kept from running for 300 ms | 14 of 14, 1.93 s | 7 of 10, 2.47 s |
| For 200 ms | **12 of 12, 1.82 s** | **14 of 14, 1.78 s** |

`full_queue` on one core was kept 5 of 5 times both before and after, so it shows nothing here.

**What helped was starting less.** Yielding and limiting the conversion left the library with the same flood. A limit on elapsed
time that is short enough would also cut a healthy process, which needs 0.5 to 1 s to start and finish 131,072 calls.
Time off the processor tells the two apart. With two ranks on two cores, five runs of each of the five batch forms at that size had no error.

The lock is yielded by time and not by count. Python's waiting thread asks for the lock only after 5 ms without
a release, so more frequent releases may never let it in.

**The price** is that a starved process gets `Unavailable` for most of a huge batch. Single calls run the same code as before:
`bench/languages/calls.py` gave medians of 2.2 to 2.3 µs on both sides in nine alternating runs. A submit and collect of one call went
from 3.4 to 3.7 µs, and `get_async` from 5.4 to 5.7 µs, which is less than the spread of the single calls.

**What is left.** The 200 ms was fitted to these two scenarios, and 300 ms failed one. The library still ends a whole flood in one turn, and a
flood from C or C++, or one of many small submits, is not cut down.

## Every core computing

The 10-minute run that failed had lost 16% of its processor time to the host. To imitate that, 512 ranks
ran on 22 cores for 22 s of computation, with 2 GiB of blocks:

| Build | Errors | Slowest call, ms | Small calls, ms | Healthy ranks suspended |
|---|---|---|---|---|
| eb9fe79 | 0 | 862 | 327 | 1 |
| e5adc77 | 0 | 1,069 | 341 | 0 |
| With 300 µs slices for the background thread (9c418bd) | 10 | 1,633 | 432 | 2 |

The 1-minute form, `saturate-brief`, had no error, copy or suspension before or after, with a slowest call of 947 ms
before and 746 ms after (401 ms with three hops). So neither reproduced the failure, and nothing here shows that
it is fixed. Short slices lost for the
second time ([io-loop.md](io-loop.md)), though in this load callers drive the loop more than the background thread does.
The slowest calls are the bursts' 8 MiB blocks, at about 1 s. A rank that hurries can fail those, so lateness
counts three times against the margin, and no longer four times.

## What it cost

One run each at 22a3b3f, which holds other changes too. None had an error.

| Stall, ms | Two hops | Three hops | At the release | Target |
|---|---|---|---|---|
| A node killed | 53 | 86 | 89 and 114 | 100 |
| A chassis silent | 299 | 342 | 317 and 349 | 430 |

Calm speed was compared in alternating runs of
`holdfast bench --ranks 8 --keys 100000 --seconds 1.5 --warm-up 0.5 --in-flight N`. The ranges overlap.

| Thousands of calls a second: median and range | eb9fe79 | 22a3b3f |
|---|---|---|
| 1 in flight, 3 runs | 92 (91 to 96) | 94 (94 to 109) |
| 32 in flight, 3 runs | 755 (679 to 778) | 656 (611 to 804) |
| 32 in flight, 7 more | 853 (783 to 874) | 816 (793 to 876) |

## A safety bug on the way

Changing the retries reshuffled the simulator's schedules, and seed 698 then failed the durability check.
Four of six ranks decided a view and died before any survivor saw it. `recover` gave the same generation
to another primary, and a late `Append` from the dead one took a place in a follower's log. The follower
then confirmed a different write at that place without holding it. A generation does not name one
primary across a recovery, so followers now check the sender as well (715fd2e).
