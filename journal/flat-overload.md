# Overload on links of few packets

Continues [many-machines.md](many-machines.md) and [slow-or-silent.md](slow-or-silent.md). Figures are of real processes, one run each, unless they say otherwise.

## The problem

The run of 16,000 ranks suspended 3,162 healthy ranks and never settled. A model testing stress got the same on one machine, in 30 s. Its job has 128 ranks and two hops, on 8 machines of 4 nodes.
A machine passes 2,000 packets a second each way, through a queue of 400 that drops, and two pass half of that. It is offered 2,560 calls a second.

| At b9d89b05 | Served a second | Healthy ranks suspended in 20 s |
|---|---|---|
| No weak machine | 1,434 to 1,457 | 0 |
| Two weak | 10 to 98, six runs | 34 to 49 |
| No view resets a window | 428 to 534, three runs | 31 to 41 |
| That, and no free repeats for a rank that is cut off | 505, 545 | 34, 36 |
| No reset, and 20 s of probation for all | 792 | 30, all weak |
| Only that probation | 56 | 40 |
| Only no verdicts of silence | 185 | 12 |

**The wrong guess was that the reset was the cause.** The job served 4 calls a second before its first view. And with suspensions switched off it stayed at 50, with the weak machines' queues full all the while.
So we counted every message to and from those machines. They can pass about 2,000 a second, as most bring a bare acknowledgement.

| Second | Calls and rounds | Heartbeats | Inquiries | Dials |
|---|---|---|---|---|
| The first | 3,660 | 710 | 2,680 | 30 |
| The fifth | 1,340 | 560 | 1,710 | 790 |

Failure detection alone filled the links, and that was after the first repairs below. The simulator had hidden this: it gives acknowledgements no room, and never resends a packet that is only late.

## The loops, and the rule for each

**Only the two rules for scouts and for views are in the code.** The others are built and measured, but [not finished](#why-most-rules-are-not-in-yet).

| Loop | Rule |
|---|---|
| A first window holds about 90 small calls. From 128 ranks, that is many times what the queues hold, before any answer can warn | Slow start (`flow/slow_start`): 16 calls for a node, or 3 for a rank. A prompt answer adds 7, and an overdue call halves it while answers are slow |
| A window shrank step by step through room that it had never used | It shrinks from what was in flight, as the windows for nodes did |
| A window that had closed still let a scout through every 100 ms. That is 1,280 calls a second, more than the job serves | Scouts wait for the slack too |
| A view reset each silent window | Not while answers are slow |
| One late heartbeat began inquiries into eight more ranks along the ring, with dials, and they went on after it had arrived | They end with the first, and pause while its node is heard |
| Each round of an inquiry probed again, and a witness dropped an answer that came after 140 ms | One probe for an open link. A witness reports a late answer with its round trip, so the asker learns the slack |
| Every primary with a slow follower had two witnesses dial it, and accused it after 2 s though its node was heard | It asks the ranks that keep links to the suspect, and leaves a node that is heard to its watcher |
| A primary behind the full link complained of all its followers | If none has answered, it waits 1.6 s |
| A primary repeated its round every 100 ms | Repeats back off |
| Heartbeats took a third of the link | A rank that hears few messages, and those over 0.4 s late, sends up to a third as many |
| The kernel dropped connections after 2 s of loss, and their dials timed out after 0.5 s behind a round trip of 0.8 | Both limits grow with the slack |

## What each gains

Twice that load, for 12 s, with the verdicts on long queues and on loss switched off. Cells are the calls served a second from the fifth second on. Like runs differ by about 100.

| All rules | Without slow start, at four times the load | Scouts as before | Heartbeats as before | Primaries complain as before, and late answers start path tests | No backoff of rounds | Windows shrink as before |
|---|---|---|---|---|---|---|
| 744 | 50, against 589 | 93 | 333 | 352 | 732 | 718 |

The last two gained nothing in that version, whose slow start could fall to one call. With a floor of two calls they matter: 701 writes ended `Unknown` without the second and 359 with it, and backoff took the job from 401 to 554.
Longer limits for connections took the dials from 640 a second to 110, and served no more by themselves. Ending the inquiries along the ring took a simulated job's dropped packets from 2,268 and 6,173 to 829 and 2,281.

## Tried, and not kept

| Idea | Result |
|---|---|
| A first window of 1 KB, in place of slow start | No gain: one prompt answer quadrupled it. It would also have changed how large values travel |
| A small call is overdue after 1.2 s, not 0.6 | Worse, 113 against 414, as the window learns later |
| A window falls to one call after a round that is mostly overdue; overdue calls keep their room | No gain |
| A watcher allows for the last gaps between heartbeats | 744 against 665, which is noise, and it slows detection |
| An inquiry begins later while any answer is slow | A third as many probes in the first second, and no sooner recovery |
| A chain is given up after 300 ms, not 100 | Within the noise, and a lost packet would cost more |
| No scouts at all; no free repeats when cut off | No gain once scouts wait for the slack |
| The range's other holders as witnesses | Their links are stuck behind the same large values, so a wrong MTU was found late |
| Fewer heartbeats from any rank with slow answers | A silent chassis beside a lossy machine was no longer found in 0.5 s |

## Heartbeats and views

A third connection for them would double a rank's sockets, and would still share the machine's one queue. So they use the small lane and pass the calls that wait for it, and the kernel is left
at most 64 KiB that it has not sent. Any byte from a rank also counts as its heartbeat. They still wait in the network's own queue, which only the windows keep short.
The simulator does not let them pass, so it is the slower of the two.

## Repeated calls

See [bug 1061](bugs/1061-repeated-call-starves-in-queue.md).

## Why most rules are not in yet

With only the two, one run served 516 calls a second from its fifth second on, and had 14 views that suspended healthy ranks. All figures here are from before slow nodes were judged against their peers.
Those surveys take a fifth of a weak machine's packets. With them and the two rules it served 298. With an early version of them and all rules, the job served 329 and 358, and suspended nobody.

With all rules and no surveys, the job served 907 and 943 calls a second from its fifth second on, and no rank was taken for silent. But it served under 320 in each of the five seconds after its first, and some repeated calls took 5 to 7 s even later.
The verdicts on long queues and on loss still suspended six weak nodes. With those switched off, a chassis that lost power amid the overload was suspended in 0.3 and 0.9 s.

Five simulated cases of `BadLinks` then fail, in three tests:

| Test | How it fails |
|---|---|
| `AMachineThatCannotCarryItsLoadLeavesOnce` | The machine stays in, and 0 or 4 calls fail. Probably slow start keeps its queue under the 250 ms that the verdict needs |
| `ANodeReturnsWhereAllLinksAreEquallySlow` | A node that drops large packets is suspended for another reason, or returns late. It depends on which witnesses are asked, and when |
| `AChassisReturnsToFullLinksWithoutAStorm` | It stalls for 2.04 s in one seed, against a limit of 2 |

Even with no inquiries at all, the queues overflowed at the start, and the job took 4 s to recover. TCP resends after 200 ms, so behind a queue of 800 it sends each packet three times.
