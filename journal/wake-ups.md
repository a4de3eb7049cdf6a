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
| Polling needs 16 visits in a row | Two slow calls that ended within 5 ms counted as a burst, and their caller then polled for up to 5 ms | Yields: see below |
| Up to 8 messages stay unacknowledged, if they came in at most 3 reads | The limit of 3 was meant for segments, but counted messages. So walks that shared a packet drew an acknowledgement at once | Bare acknowledgements on 15 nodes, alone: 1.31, 1.30 to 1.04, 1.05 |

The first rule leaves the sockets unwatched when such a caller does go off to compute: for at most 0.5 ms, and a thirty-second of the time that it had spent in calls. A lone call still leaves no gap.
