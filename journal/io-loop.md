# Who does the I/O

## The problem

Every rank is a server, so something must read its sockets while the application computes. But on this machine a round trip between
sleeping processes takes about five times as long as one within a core, and a hand-off between threads is one more wake-up in each direction.

## What was built and measured

All of these are in commit c1dad67, chosen by `HOLDFAST_IO`, and were removed in 551691e.

| Name | Design |
|---|---|
| background | The caller queues its call; the background thread sends and receives |
| handoff | The caller sends; the background thread receives |
| eager | The caller waits in epoll itself, and wakes the background thread as it leaves |
| caller | The same, but within a run of calls the background thread is left asleep behind a timer |
| asio | `caller`, with waiting and reading done by Asio 1.22 (`async_read_some`, `run_one`) |
| spin, longspin | `caller`, polling and yielding for 100 or 500 µs before it sleeps |
| defer | `caller`, holding non-blocking calls back until the next wait, to share packets |

Thousands of calls a second, the median of three 1.5 s runs on 20 cores of an otherwise idle 32-core EPYC VM. Runs differ by up to 20%.
`holdfast bench --copies 3 --keys 200000 --ranks R --in-flight N`, with confirmed reads.

| Design | 20 ranks, 1 in flight | 64 ranks, 1 | 20 ranks, 32 | 64 ranks, 32 |
|---|---|---|---|---|
| background | 58 | 91 | 396 | 488 |
| handoff | 56 | 92 | 381 | 430 |
| eager | 49 | 80 | | 378 |
| asio | 66 | 102 | 732 | 448 |
| caller | 70 | 116 | 847 | 526 |
| defer | | | 877 | 518 |
| spin | 164 | 119 | 932 | 467 |
| longspin | 186 | 165 | | |

## The choice

`caller` on plain epoll, polling for up to 1 ms.

- **The caller must do the I/O, and must not hand back after each call.** `eager` is slower than never letting the caller in at all. The price of
  not handing back is that the sockets go unwatched when a run of calls ends. That gap is an eighth of the run so far, and at most 4 ms, so a lone call
  leaves none. A lone call usually needs no hand-over anyway: the background thread stays in epoll, which wakes its newest waiter first.
- **Asio is 6 to 15% slower.** It needs a buffer for each connection and one more poll a turn to learn that a batch has ended. It was fitted behind our reactor, with one more copy, so
  a runtime written for it might close part of the gap. That was no reason to add a dependency for four system calls.
- **Polling matters most**, which we had not expected to need. A confirmed get is four hops one after another, and each was a wake-up of an idle virtual core.
  A blocked rank's core is idle anyway, as with MPI. Only a caller in a run of calls polls, in the first 5 ms of its call, and never the background thread.
  With three ranks a core and 32 in flight it costs about 10%.
- **Polling beside a computing thread is a disaster**: on a machine busy with compilers, 16 ranks fell from 36,000 calls a second to 6,000, as each yield gave away a whole
  time slice. A yield that takes over 1 ms now stops polling for fifty times as long.
- **`defer` gains nothing beyond the noise**, and would let a started call lie unsent.

The sockets are edge-triggered. With level triggering, epoll wakes a second waiter whenever it hands out an event, and that is the background thread.

## Beside a computation

At 47 calls a second a rank, with 4 copies, the cost is wake-ups: about 9 messages a call, each to a sleeping thread. With idle cores they came to 0.75 ms of
processor time a call, or 3.5% of a core (`holdfast bench --mode open --ranks 8`), most of it presumably the price of waking a virtual core. Beside a computation
(`--mode compute --pin`) three runs on a busy machine gave slowdowns of 0.4, 3.4 and 5.5%, and earlier ones scattered more widely still. That does not show the goal of 1%.

The slowest 1% of those calls took 4 ms or more, about one scheduler tick. Asking for 500 µs time slices for the background thread (406de4b) gave
4.2 to 8.5 ms against 4.8 to 10.5 ms in three runs each, which is no clear gain, so it was removed.

An idle rank began at 0.18% of a core, with 2.5 wake-ups for each heartbeat. One in five was an alarm that had become too early; the background thread now moves it
before it sleeps. The detector removed another by sending its heartbeat when it is awake to receive one.

## What is left

The profile is flat: about 60% kernel, spread over TCP's send and receive paths, and no function of ours above 2%. About one segment in six is a bare
acknowledgement. So the next gain is fewer packets a call, which is the protocol's business: one rank a core makes 1.6 times the calls of three, because more calls share a packet.

This machine's default congestion control, BBR, paces packets with timers. With Reno, 1 MiB puts went from 2.5 to 3.3 GB/s (8 ranks, two runs each, on a busy machine) and small calls did not change.
