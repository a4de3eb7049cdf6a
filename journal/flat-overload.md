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

## The loops, and the first rules tried

This was the first version. [The second](#the-second-version) is in the code, and says which of these rules it kept.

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

## Why the first version was not enough

With only the rules for scouts and for views, one run served 516 calls a second from its fifth second on, and had 14 views that suspended healthy ranks. All figures here are from before slow nodes were judged against their peers.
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

## The second version

The job and the load are those of the first table. Three jobs shared four cores of a crowded machine, so like runs differ by a third.
"First 5 s" is the calls served a second at the start, and "drops" the packets that the queues dropped.

### What overflows the queues

Each amplifier was switched off by a timeout of 0.8 or 2 s, with no surveys of speed.

| Slow start | Inquiries | Chains given up after 100 ms | First 5 s | Drops |
|---|---|---|---|---|
| 2 calls | Yes | Yes | 115 | 2,887 |
| 2 calls | Yes | No | 188 | 1,265 |
| 2 calls | No | Yes | 301 | 0 |
| 2 calls | No | No | 508 | 0 |
| 4 calls | No | No | 468 | 0 |
| None | No | No | 221 | 2,358 |

So all three matter. Surveys are a fourth: with them, a later version had 124 and 1,845 where it had 338 and 355 without. In one run the surveys and heartbeats filled the queues before the first call was made.

**Two wrong guesses.** We took the calls for the main cause, but even one call a rank overflows the queues if the detector reacts as usual.
And slow start seemed useless at first, because it still had the room that the storing of the keys had earned two seconds before. It now forgets within a second.

### The rules

| Rule | Where | Why this form |
|---|---|---|
| A rank may have 3 small calls in flight, or 12 for a node, plus a credit that fades in 0.2 s. An answer earns 200 ms over its time in queues: at most 2, or 8 if calls wait | `flow/slow_start` | It needs no rule for shrinking. Overdue calls keep their room while other answers are slow |
| **Restraint**: after a slow answer, a rank bears a delay for six times the slack before it spends messages on it. That is at most 0.6 s, and at most the time in which it hears 40 packets | `flow/congestion` | The last bound keeps it near 0.1 s on real machines, and it is zero while answers are prompt. It replaces the first version's separate thresholds |
| A primary gives up a chain, repeats a round and complains only after the restraint | `replication/chaser` | |
| Heartbeats are half the restraint apart, if that is more than usual | `detector/heartbeats` | They fell from 170 to 55 of a weak machine's 1,000 packets, and the job served about 900 instead of 630 |
| Inquiries and surveys are held back only by a restraint of over 0.3 s | `detector_timeouts` | See the next table |
| Inquiries along the ring end with the first; one probe for an open link; a node that is heard is left to its watcher | `detector/suspicions` | From the first version. Without them the job served 133 in seconds 5 to 8 instead of about 600, and suspended ranks |
| A verdict allows for the most slack that its inquiry has seen, and for four times more of what is beyond 0.4 s | `detector/suspicions` | TCP backs off for seconds after an overflow, while the slack fades in two |
| The limits of dials and of stalled connections grow with the slack | `flow/link_policy` | From the first version |
| One repeated call in 0.4 s passes the windows | `peer/call_gate` | [Bug 1061](bugs/1061-repeated-call-starves-in-queue.md) |

Restraint has a price: a watcher that waits finds a real failure later. This is the median stall of 20 simulated seeds, in ms, when a chassis of `BadLinks`' job on 150 packets a second is cut off.

| Before | Watchers ignore the restraint | They wait for all of it | Only for one over 0.3 s |
|---|---|---|---|
| 1,267 | 1,075 | 1,571 | 1,290 |

With the second column's rule the real job suspended healthy ranks again, and served 463 instead of 636. So the last was chosen.

### Tried, and not kept

| Idea | Result |
|---|---|
| Slow start shrinks when calls queue for over 100 ms | With no weak machine it served 1,547 instead of 1,825, as fewer calls share a packet |
| Witnesses report late answers; primaries ask the witnesses that have links already | Within the noise once the restraint was in |
| Every late heartbeat counts as a slow answer | The same. Only one that the restraint kept from being probed counts, or the slack would fade |
| Third ranks' slack delays a verdict by 0.8 s at most | A run suspended healthy ranks with it, and in a steady overload the slack is lower anyway |
| Surveys slow down by the whole restraint, or on any quiet rank; the first one starts later | Fewer drops in some runs, but lossy and narrow nodes were no longer out in 5 s |
| No write leaves with under 0.8 s left; a primary gives up sooner on one that has waited | Of the first 1,700 seeds of `--overload-alone`, 1 or 2 had too many `Unknown` writes instead of 7. Their cost to bursts that fit was not measured |

### Results

| Run | Before | Now |
|---|---|---|
| Two weak machines: served a second from the fifth second on | 298, 368 | 646, 683, 725 |
| The same: views that suspended healthy ranks | 13 | 0, 0, 0. One of three runs had one, before verdicts kept their slack |
| No weak machine: served in the first 5 s; later | 390; 1,469 | 1,861; 1,844, on an earlier version |
| The same: the longest repeated call | 4.9 to 6.3 s | 1.61 to 1.84 s in six runs. One of them logged two events, which were not kept |
| A chassis loses power in the overload: all of it is suspended after | | 0.84 s; 1.12 s beside weak machines. Both before verdicts allowed for an overflow |

`bench/flat_overload.py`, one run each, before verdicts kept their slack. Its capacity is 1,720 calls a second, and 456 with `--weak 4`.

| Times the capacity | 1 | 2 | 4 | 10 |
|---|---|---|---|---|
| Served, of the capacity | 98% | 104% | 99% | Void: the load starved the commands that shape the links, which ended after it did. The benchmark now shapes them first |
| The longest repeated call, s | 1.7 | 1.6 | **4.3** | |
| `--weak 4`: served | 130% | 159% | 147% | 96% |
| The longest repeated call, s | **9.1** | **10.0** | **12.8** | **12.1** |

Only the last of those runs suspended a healthy rank. It also had a call of 2.0006 s.

Simulated, 1,024 ranks on 16 machines of 30,000 packets a second serve 124,000 to 130,000 calls a second. Loads of 45,000, 80,000, 180,000 and 330,000 that started at once
suspended no rank, dropped no packet and left no write `Unknown`. The longest repeated call took 2.1 s.

### Left open

- A step to several times its capacity still overflows the weak machines' queues. The job serves about a sixth of its capacity for 5 s, and a call that is repeated from that start takes up to 12 s.
  Later ones take 3 to 5.5 s there. A rank of those machines has 62 packets a second, and idle heartbeats take a third of them.
- Surveys still cost that job about a quarter of its calls.
- [Bug 116](bugs/116-overload-suspends-or-leaves-unknown.md).

## Why weak machines still serve little after a step

`bench/flat_overload.py`'s job with `--weak 4` was offered 1,800 calls a second, on a crowded machine. These are the counts of two weak nodes, which together pass 1,000 packets a second each way.

| Second | 1 | 2 | 3 | 5 | 7 | 9 | 11 | 13 | 17 |
|---|---|---|---|---|---|---|---|---|---|
| Calls that the job served | 147 | 83 | 38 | 98 | 153 | 312 | 549 | 888 | 1,030 |
| New segments sent | 2,607 | 1,363 | 1,232 | 971 | 976 | 949 | 981 | 1,013 | 1,012 |
| Segments resent | 575 | 380 | 277 | 120 | 51 | 22 | 0 | 0 | 1 |

A weak rank has 62 packets a second, so the job's first calls make a queue of over 200 ms, which is TCP's timeout. We infer that each connection then resends until it has learnt the longer round trip.
Meanwhile chains and walks, which save most of the packets, are off because answers are slow, and inquiries take up to a third of the messages.

| Variant, one run each | Served a second in the first 5 s | Seconds until 500 | The longest repeated call, s |
|---|---|---|---|
| As it is, two runs | 92, 83 | 11, 11 | 12.1, 9.2 |
| One call in flight for a restrained rank, and fewer passing repeats | 122 | 9 | 9.6 |
| One call for every rank, no surveys, no second attempts, and fewer passing repeats | 102 | 9 | 8.0 |
| Twice the packets and twice the load | 2,419 | 1 | 5.5 |
| Twice the packets and 7,000 calls a second | 2,751 | 1 | 3.6 |
| Four times the packets and the load, which is then within the capacity | 6,148 | 1 | 2.3 |

So none of these rules of admission cures it, and the collapse is gone at 125 packets a second for each weak rank.

## Repeated calls where processors are the limit

On 1,024 real ranks at 1.7 times their capacity a repeated call waited 8 s. This shows the like, in simulation:

    holdfast sim overload --nodes 16 --ranks-per-node 8 --gigabits 25 --processor-slowdown 300 --value-bytes 128 \
      --get-share 0.8 --skew 1 --light-calls 1 --probes 4 --warm-up 3 --rate 30000 --seconds 8

The longest calls were never sent, and were those of one rank that had no processor time left. Its window had closed, though its own calls were a small part of its work.
And its waits for a processor counted as its caller's pauses, so a repeat's age faded as fast as it grew. That the real run had the same causes is not shown.

| Rule, simulated | The longest repeated call, s, by seed | Served a second, thousands |
|---|---|---|
| None | 5.0, 5.4 | 14.4, 13.7 |
| A repeat passes also after another call has found no room | 6.9, 5.2 | 13.9, 13.4 |
| That, and waits for a processor do not fade its age | 4.3, 4.0, 4.4 | 13.7 to 14.6 |
| Those, and a tiny call in flight for each 100 packets that the rank hears a second | 3.1, 3.5, 3.6 | 13.6 to 14.3 |
| For each 50 packets | 2.8, 2.9, 3.1 | 12.4 to 13.5 |
| Instead, a repeat passes for each 40 packets heard | 3.6, 3.8, 3.4 | 12.0 to 12.3 |

The last three rows excuse only the wait for the rank's lock or turn. The first rule alone takes two simulated weak machines from 3.3 and 3.4 s to 2.9 and 2.6 s.
The rules of the fourth row are in the code ([bug 1541](bugs/1541-repeated-call-starves-on-a-busy-rank.md)), as the faster ones cost a tenth of the calls.
As built, on a later version, the longest took 3.4, 3.4 and 4.3 s, and 13.0 to 13.4 thousand were served.

## Unknown writes: a cure that made it worse

All figures are simulated. Traces of a dozen seeds of [bug 116](bugs/116-overload-suspends-or-leaves-unknown.md) showed three causes.
A request carries only its time left, so the primary gives up too late by the time that the request spent in queues. A cancellation waits for slow rounds like any write. And some writes are in the log before their links slow down.

We took the 69 of 8,000 seeds that came within a quarter of the limit, and tried rules on those.

| Rule | Of those seeds, fail |
|---|---|
| None | 17 |
| No surveys of speed | 11 |
| The primary tells the origin of any cancellation at once, before the commit | 13 |
| That, and writes stay out of the log during a slow round, and are cancelled if the slack leaves them no time | 11 |
| A primary takes twice its slack off a block's time; a hop gives up sooner; a write needs four slacks to leave | 13 each |
| The origin asks for the cancellation itself, 0.2 s and twice the slack before it gives up | 9 |
| That, with the word at once, and with the primary's test of the time left | 4 |

The last was built (commit d9964819). **On 4,000 fresh seeds it failed 35 by unknown writes, where the code without it failed 17 of 8,000.** So it was not kept.
The mistake was to judge by seeds that were chosen for failing: any change of schedule mends many of those, and they cannot show which others a rule breaks.
One traced seed suggested that an instant cancellation frees room in the window, so that more heavy writes reach a slow log. Not counting it as an answer did not cure that.

## Where each demand stands

This covers [bursts](bursts.md) and [slow nodes](slow-nodes.md) too. Misses are in bold. No run reported a wrong answer.
Runs had four cores of a busy machine, or one where marked †. The library's tuning was at its defaults; the scripts set copies, links and memory.
The benchmarks ran once each, on 6ea51082. Most also had the fix of [bug 1952](bugs/1952-first-block-fills-a-slow-path-twice.md).

### The six loads that first showed the faults

A model testing stress wrote them. Each passed three runs of three on 6ea51082, and again on a3446446. These are the later runs.

| Load | Three runs |
|---|---|
| 20 arrays of 100 MB, for which the links need 16 s | All stored in 21.1, 21.5 and 21.7 s |
| 144 blocks of 8 MiB, for which they need 8.1 s | All stored in 9.5, 9.1 and 9.2 s |
| A checkpoint beside a link of a tenth of the rate | Its node is out after 3.4 s. The others store all in 5.2, 5.2 and 5.4 s |
| Puts of 200 KB beside a node that is 30 ms away | None of 168 fails, and the slowest takes 0.25 s |
| Overload with two weak machines, which must serve 448 calls a second | 660, 673 and 673. Keys stall for **8.7 to 10.6 s**, and one run suspended **a healthy rank** of a weak machine for 4 s. The script judges neither |
| Calls that are repeated through a queue in an overload | The longest takes 1.48, 1.50 and 1.50 s |

### Bursts

The demand is 1.25 times plain TCP's time. `bench/bursts.py` has 6 nodes of 8 ranks and four copies, unless stated. Every put was stored, and no rank was suspended.

| Links, Gbit/s | Repeated by the caller | With `retry_for` | Cause of a miss |
|---|---|---|---|
| 0.8: single puts, a batch, an array | 1.08, 1.08, 1.07 | 1.06, 1.07, 1.07 | |
| 0.8, with 4 nodes of 64 ranks | 1.05 | 1.02 | |
| 0.08 †: single puts, an array from 4 ranks a node | 1.09, **1.26** | 1.06, 0.93 | Not traced. It sent no more bytes than TCP |
| 2: single puts, an array | 1.07, 1.09 | 1.05, 1.14 | |
| 4 | 1.23, 1.13 | 1.17, 1.20 | |
| 8 | **1.36, 1.32** | **1.45, 1.40** | Probably the four cores, with which TCP does not fill these links either |
| 0.8, coded on 16 nodes of 2 ranks, 24 MiB a rank | **1.26**, 1.22 | 1.14, 1.25 | |
| The same with 96 MiB | **1.37, 1.42** | **1.64, 1.34** | Links idle, as at most 2% more bytes are sent. Not traced further |

### Slow nodes

A slow node must be out in 5 s. The others must then have 80% of their calm rate, and under twice their calm p99.
`bench/stragglers.py --seconds 10` tries a narrow link, delay, loss, stutter and a starved processor. In none of its 38 runs was a healthy node, or one of half speed, suspended.

| Links, Gbit/s; slow nodes | Runs that pass | Out after, s | Of the calm rate | Times the calm p99 | Cause of a miss |
|---|---|---|---|---|---|
| 4; one or two | 9 of 10 | 2.6 to 2.7 | 94 to 99% | 0.8 to 1.2, and once **2.6** | From 2.0 to 5.2 ms, with one narrow link. Not traced |
| 0.4 †; one or two | 10 of 10 | 2.4 to 3.1 | 88 to 116% | 0.5 to 1.6 | |
| 0.04 †; one | 3 of 5 | 2.6 to 3.3, and **over 5** if starved | 113% or so, but **78%** with delay | 0.5 to 1.6 | The starved node went later; its stops of 45 ms equal the calm p99. The rate rests on about 45 calm blocks, so may be chance |
| 0.4, with 64 ranks a node; one, narrow or distant | 0 of 2 | 3.1, 2.9 | 104, 83% | **12, 29** | Not traced. 640 ranks shared the four cores |

### Overload

A job must serve 90% of its capacity, answer each repeated call in 3 s, and suspend no healthy rank. `bench/flat_overload.py` counts from the load's eighth second.
It takes the capacity from two moderate loads, which understates it: heavier ones are served faster.

| A node's packets a second; capacity | Times that | Served | The longest repeated call, s | Healthy ranks suspended | Cause of a miss |
|---|---|---|---|---|---|
| 1,000; 2,157 | 1, 2, 4, 10 | 99, 107, 119, 147% | 2.0, 2.0, 2.5, **3.1** | 0 | Not traced |
| The same with `--weak 4`; 897 | 1, 2, 4, 10 | **88**, 111, 115, 154% | **4.4, 11.7, 9.5, 12.8** | 0, 0, **1**, 0 | [Queues longer than TCP's timeout](#why-weak-machines-still-serve-little-after-a-step). The suspension was not traced |
| 100 †, with one rank a node; 124 | 4 | 107% | **4.4** | 0 | Probably the same, as a rank has as few packets |
| 4,000; 10,497, which is far too low | 4, 10 | 337, 351% | 1.9, 2.5 | 0 | |
| 4,000, with 64 ranks a node; 4,231 | 4 | 102% | **10.3**, and single calls took **2.25** | 0 | Not traced. 1,024 ranks shared the four cores, with 62 packets a second each |

### The rest

| Demand | Figure | Cause of a miss |
|---|---|---|
| A failure in an overload is acted on in 2 s | 0.73 s, for a chassis at four times the capacity | |
| A chassis returns to links of 188 packets a second, which stalled keys for 4.2 s | 0.85, 1.04 and 0.64 s, with no error. The load was rebuilt from its description, and not run on the old code | It was [bug 1310](bugs/1310-reseating-floods-full-links.md) |
| The chaos run that stalled for 2.7 s, with 8,000 errors | 0.28 s after a fault in each of three runs, with no error. The check of promise 5 counted 0.41, 1.21 and 0.28 s | It was [bug 1062](bugs/1062-pause-slows-next-verdicts.md) |
| `bench/calm.py` has nothing refused | 0 of 680 loads | |
| A queue's results come in 2 s under overlapping faults | 1.83 and 1.86 s | |

These figures are from other runs:

| Demand | Figure | Cause of a miss |
|---|---|---|
| `--overload-alone` is clean on 100,000 seeds | **[245 of 102,000 fail](seeds-0.6.0.md)**. Four in five of those fail by unknown writes, and the rest by a suspension | [Bug 116](bugs/116-overload-suspends-or-leaves-unknown.md) |
| No longer stall after a real failure | [Medians of three](performance-0.6.0.md), old and new, in ms: a kill, 118 and **127**; a silent chassis, 291 and **431**; that and a node, 679 and 680; a pause, 250 and 234 | The old and new runs overlap |
| The start of a load is no failure | [No healthy rank was suspended](full-job.md) in the last run of 1,024 ranks, or the two of 4,096. With 16,000, **16** were | [Bug 1956](bugs/1956-full-job-stalls-for-seconds.md) |
| 90% is served where processors are the limit, with skewed keys | **About 82%** of its first seconds' rate (simulated, on an earlier version) | Not traced |
| A repeated call is answered in 3 s there | **3.4 to 4.3 s** (simulated) | [Bug 1541](bugs/1541-repeated-call-starves-on-a-busy-rank.md) |
| The library's own part of a call is under 2 s on a crowded core | **2.17 s**, and **2.73 s** at 128 ranks a core, on an earlier version | The rank's lock is held by a thread that waits for a processor ([bug 115](bugs/115-calls-late-on-a-crowded-core.md)) |
