# What a call costs at 47 a second a rank

## The problem

After [the walk](walk.md), 1,024 ranks still kept 128 cores 82% busy at the ordinary rate ([full-job.md](full-job.md)). One machine's counters show about 6.6 packets
a call between machines. Its user time was a fifth of the whole and the kernel's half, and its host took about a tenth. So the cost is packets and wake-ups, and not our code.

All figures below are from real processes on 4 cores of a busy VM, under the small calls of `chaos --tidewater`, with one guest a node. Each is one run of 6 s.
Counts repeat within about 10%, and depend on how full the cores are, as queues make walks share packets. Messages and turns were counted by a temporary patch.

    holdfast chaos --loopback --nodes 10 --ranks-per-node 8 --nodes-per-domain 2 --copies 5 --links 100 \
      --ledger 300 --skew 0.8 --guests 1 --probe-rate 1.25 --sample 50 --blocks 0 --block-rate 0

## Where they went

| A call | 10 nodes of 8; cores 87% busy | 15 of 8; full | 45 of 2, whose links idle as in a large job; 93% |
|---|---|---|---|
| Packets: requests and replies | 1.6 | 1.9 | 2.4 |
| Walks within their group | 3.5 | 1.9 | 2.8 |
| Chains | 1.3 | 0.8 | 1.5 |
| Heartbeats | 0.37 | 0.37 | 0.37 |
| **Probes for slow nodes** | 0.60 | 0.27 | 2.3 |
| Bare acknowledgements | 0.6 | 1.3 | 1.4 |
| Wake-ups, all | 11.1 | 7.5 | 11.7 |
| Turns for a socket | 7.1 | 4.3 | 7.6 |
| **The background thread's timers**; of those, for nothing | 0.59; 0.22 | 0.34; 0.12 | 0.50; 0.12 |
| **Hand-overs to the background thread** | 0.33 | 0.84 | 0.55 |

The first column had 46 system calls a call: 14 reads of sockets, 10 polls, 8 sends, 2.3 settings of timers and **1.7 yields**. Between 86 and 95% of the gets walked.
I had expected hot keys and misses on the boards to matter, and they do not. I had not expected the rows in bold.

The profile is flat. The kernel has 44%, and no function of ours has over 1%: each wake-up runs some 200 of them with cold caches.

## What changed

The rules were switched together, but each acts on a count of its own. Pairs are before and after, on 10 and on 15 nodes of 8.

| Rule | The waste | Its count, a call |
|---|---|---|
| A caller that has kept coming back gets up to 0.5 ms to do so again, and cancels the watchdog when it does | A caller that collects slow calls left the loop for microseconds, and woke the background thread each time | Hand-overs: 0.50 to 0.19; 0.92 to 0.39 |
| Any thread that is about to sleep moves an alarm that has become too early, up to once a millisecond | A caller's timeout stayed set after its answer had come | Wake-ups for nothing: 0.19 to 0.02; 0.08 to 0.04 |
| Polling needs 16 visits in a row | Two slow calls that ended within 5 ms counted as a burst, and their caller then polled for up to 5 ms | Yields on 10 nodes, alone: 1.67 to 0.002. CPU time did not fall in that pair |
| Up to 8 messages stay unacknowledged, if they came in at most 3 reads | The limit of 3 was meant for segments, but counted messages. So walks that shared a packet drew an acknowledgement at once | Bare acknowledgements on 15 nodes, alone: 1.31, 1.30 to 1.04, 1.05 |

The first rule leaves the sockets unwatched when such a caller does go off to compute: for at most 0.5 ms, and a thirty-second of the time that it had spent in calls. A lone call still leaves no gap.

With the heartbeats below and a longer gap between probes as well, wake-ups fell from 10.1 to 9.9 on 10 nodes, and from 11.7 to 10.3 on 45. CPU-µs a call fell from 913 to 803 and from 806 to 768,
although the first of those was 844 in an earlier run. The p99 fell from 23 to 9.4 ms, 67 to 33 and 28 to 14; the earlier runs had 9.3 and 55. So the gain is 5 to 10%.
`holdfast bench --mode open` showed none: 749 µs against 745.

## Heartbeats

A busy rank beats every 50 ms, by a timer of its own, and each beat draws an acknowledgement. That is 0.8 packets and 0.8 wake-ups a call.

| Design | Saves, a call | Costs | Status |
|---|---|---|---|
| One heartbeat a node | 0.7 packets, in a mock | The first late beat of a silent node comes later, so stalls grow by 20 ms or more (computed) | Not built |
| The ring follows the walks' cycle, and any message counts as a beat | 0.7 packets (computed) | Silence is then timed from the failure, and not from the beat before it: 25 ms more. Watchers would share their suspect's load | Not built |
| Beat when awake anyway, up to 8 ms late; and stretch the period to 100 ms where rounds meet queues | About 0.15 wake-ups; up to 0.4 packets in a queue | See below | Built, and not merged |

The last was simulated on 512 ranks, with two silent chassis and two paused ranks. On a quick network they were suspended after 203 to 239 ms, against 211 to 241. At 2,100 packets a second
a node that took 254 to 420 ms against 249 to 375, and the median call was 2 to 11% shorter. It fails one seed of the test of [bug 1290](bugs/1290-lossy-machine-found-late.md), though only 2 of 40 against 1.

## What cannot be saved

In a large job a get's request and reply cross an idle link, which takes 3 packets with the acknowledgement. A put's two hops take 6. That is 3.6 a call, and 4.4 with heartbeats.
The holders' cycle adds 5 if no call waits, and 1 to 2 at the real machines' delays. A reply that takes over 40 ms adds one more acknowledgement for each link.
So a job at its limit can get from 6.6 packets to about 5, and a calm one stays above 9. These were rejected by that arithmetic, and not built:

| Idea | Packets between nodes that it saves | Why not |
|---|---|---|
| Puts enter at the walk's contact, in the primary's plane | 0.3 | It adds as many within a node |
| All of a group's walks share one plane while they queue | About 1 | It adds 2 within a node, and one paused rank stalls the group |
| A node's ranges share the rounds of their puts | At most 0.8, and only if puts wait for each other: a group has one each 2.7 ms | Each holder must still wake to apply its entry, so it needs the rings too |
| Plane links and rings | None at this rate, where the prototype woke more often | It gains 1.5 to 1.7 times at saturation only, for a second transport |

## The targets

Against release b9d89b05 in turn, on 4 cores. The rows for Valkey were meant for 32 cores; here the job of single ranks is scaled to 8, and the other has 16 ranks a core. Figures are medians
of three, with the worst of ours. The build had the heartbeats above. Rates vary by 30% between rounds.

| Measure | Before | Now | Target | The limit |
|---|---|---|---|---|
| Times Valkey, 8 nodes of 8, 32 in flight | 0.21 | 0.33 (0.31) | 2 | A call takes 53 µs against Valkey's 9. Our 64 processes seldom share a packet, and one send costs more than Valkey's whole call |
| One at a time | 0.52 | 0.61 (0.61) | 2 | A get is 3 or 4 messages in series against Valkey's 2, and each switches process |
| Each rank a node, 32 in flight | 0.84 | 1.08 (0.54) | 1 | Met, but within the noise. No get walks here |
| One at a time | 1.17 | 1.14 (0.99) | 1.1 | The release meets it too at this size, so this proves nothing |
| Gets of 64 KiB | 0.87 | 0.87 (0.81) | 1.25 | Nothing changed on this path, which still takes a round. Plain TCP streams made 1.63 |
| Packets a call, calm, 10 nodes of 8 | 10.2 | 7.6 | 8 | Two groups flatter it. With nine it is 9.6, of which probes are 1.1. A large job's floor is 9.4, so this is a miss |
| At a packet limit | 6.4 | 5.6 | 5 | From [walk.md](walk.md), and not run again. The floor is 4.4 |
| A rank's share of a core | 4.1% | 3.5% | Half | Seven wake-ups a get, at about 80 µs each on this VM |
| 1,024 ranks: capacity; median call | 134,000; 55 ms | 177,000; 42 ms | 270,000; 20 ms | From [full-job.md](full-job.md), before these changes. Packets between machines |
| An MPI step of 3 ms, on 4 nodes | +22% | **+29% (+31%)** | Under 8% | Below |

**One at a time on 8 nodes of 8** had seemed to fall with the walk. It did not here: 13,000 to 14,200 calls a second, against 8,600 to 14,400 for the release. But few gets could walk, as each rank made
under 500 a second. Letting all walk gave 13,900 to 17,200, and cost a light load up to 0.7 packets a call. A limit of 100 a second had `ANodeWhosePortIsOnlyFullIsNotSuspended` fail 14 of 40 seeds,
against 3. So that limit holds only for a rank whose gets do not overlap, and none of the 40 fails.

**Walks where each rank is a node** gave 193,000 calls a second against 151,000 with 32 in flight, and 50,000 against 35,000 one at a time (8 ranks). They stay off. The seeds above show that walks
without hops can get a node with a full port suspended, and such jobs' faults were not tested with them.

**The MPI step** (`bench/mpi_step.py`) has become slower since the release, and was so before these changes: +30 and +34% at b48d02a9. I suspect the probes for slow nodes, which are new, but did not separate them.
A median call takes 0.7 ms and half of the steps have one, which alone is 11%. The rest is the tenth of the calls that wait a scheduler's tick for some holder's background thread.
Time slices of 100 or 500 µs for that thread gave +13 to +24%, against +25 and +27%. They need Linux 6.12, and their effect on a crowded machine was not measured, so they are not in.

## Each call, in each language

`bench/languages/costs.py --guests` times 33 kinds of call. Microseconds, from a rank and then from a guest, with one to three rounds. Single figures vary by up to a factor of two.

| | C++ | C | Fortran | Python |
|---|---|---|---|---|
| 4 nodes of 8, 333 bytes: `put` | 675; 737 | 477; 1,110 | 688; 1,402 | 828; 975 |
| `get_into` | 212; 482 | 184; 378 | 328; 701 | 227; 742 |
| `stat` | 368; 531 | 594; 640 | 494; 785 | 588; 970 |
| A checkpoint's put | 3,018; 3,621 | 3,485; 8,191 | 2,921; 6,495 | 3,877; 5,271 |
| 7.3 MB: `put` | 9,469; 10,951 | 9,518; 11,370 | 8,123; 10,225 | 9,532; 10,400 |
| `get_into` | 3,710; 4,081 | 3,332; 4,568 | 2,907; 3,901 | 3,787; 4,571 |
| `get` | 2,685; 3,404 | 3,012; 3,811 | 3,298; 4,276 | 3,316; 4,036 |
| `get_array` | 2,903; 4,307 | 3,818; 4,411 | 3,021; 4,484 | 3,315; 4,204 |
| A checkpoint's get | 3,082; 4,345 | 4,556; 5,347 | 3,229; 4,355 | 3,306; 4,498 |
| 3 nodes of 128, 7.3 MB: `put` | 20,404; 19,414 | 16,168; 20,380 | 16,382; 18,239 | 16,333; 15,703 |
| `get_into` | 6,646; 9,334 | 6,109; 7,550 | 5,415; 8,015 | 5,956; 4,689 |
| 333 bytes: `put` | | 866; 1,043 | | |
| `get_into` | | 259; 416 | | |

No language stands out from the noise. The worst gap was [a guest's large get](guests-blocks.md). The next is a guest's small get, which pays two more messages and takes about twice a rank's time.
`stat`, `get_range` and `wait_version` take about twice a get's time, as they do not walk.
