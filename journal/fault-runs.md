# Faults on real processes

How `holdfast chaos` came to measure what it does, and what its runs found. The current figures are
in `docs/faults.md`.

## Making a node silent

SIGKILL is the easy failure: the kernel closes the sockets and peers know at once. A power loss says
nothing.

| Option | Verdict |
|---|---|
| SIGSTOP | The kernel still acknowledges packets and accepts connections, so no retransmission timer ever runs. Kept for jobs that span machines or lack root, and the report says so |
| One namespace, an address for each node, rules by address | Not built: it relies on the store binding every outgoing socket, which is the code under test |
| A namespace for each node, on a bridge | Not built: all namespaces share one neighbour table of 1,024 entries, and 64 nodes need 4,032 |
| A namespace for each node, routed through one more | Chosen. Two neighbour entries a node, one nftables transaction a fault, and nothing to clean up |

## Measuring a stall

A stall is only seen if somebody asks during it, so each range has a probe key. The first runs probed
each range 50 times a second, which doubled Tidewater's load and kept 32 cores 93% busy. At 20 they
are 80% busy. A failed node touches 32 ranges, which see a call about every half millisecond between
them, so the stall is still timed closely.

Three of the harness's own mistakes were first counted against the store:

- One thread made all calls, so while it filled or checked an 8 MB block, answers to small calls
  waited. Under ThreadSanitizer that passed 2 s. Blocks now have their own thread.
- The longest call of a run with a killed node was often no effect of the kill: an 8 MB put took up
  to 126 ms while calm, and the first calls, which open the links, up to 93 ms. The report gives the
  stall before and after the first fault, each with and without blocks.
- Ranks stored the ledger in key order, so every put travelled alone. On 16 machines that took 80 s.
  They now store and audit range by range.

## What one machine costs

A call takes about 570 µs of processor time at 512 ranks, two thirds of it in the kernel. A profile at
128 ranks showed about 11 context switches a call, and no hot spot in our code: at 47 calls a second
nothing is batched, so every hop, confirmation and heartbeat wakes a process. At Tidewater's peak that
is under 3% of a core for each rank. Here 16 ranks share a core, which leaves repair a fifth of the
machine.

We looked for waste, and found none worth removing. A rank traced for 4 s made 3,170 sends and 3,108
receives, of which 4 found nothing, and set its timer 620 times. Commits already ride on the next
round. Bare TCP acknowledgements were not counted.

## The p99 during repair

After a silent chassis, 256 copies began at one instant and moved 4.2 GB in 6 s. The first guess, that
they were not paced at all, was wrong: each was paced to take 6 s, but sent its first page at once.

| Repair of a silent chassis, one run each | p99 in repair | Calm | Full copies |
|---|---|---|---|
| All start together and take 6 s (dfb57d8; the host was also busier) | 23.4 ms | 2.8 ms | 36 s |
| Starts spread out, 12 s each (6bb8e2b) | 3.9 ms | 3.1 ms | 43 s |

That still sent too much at first. A page is paid for after it has gone, and one block can be worth
four seconds of its copy's rate. So a copy with time to spare now starts up to 4.3 s late, and the
last still ends at 13 s. A chassis and a node silent, 512 ranks, three hops, three runs each on an
idle machine:

| Starts spread over | Most bytes in half a second, MB | p99 once settled, ms | Calm p99, ms | Full copies, s |
|---|---|---|---|---|
| 1 s (4fb466f) | 463, 532, 525 | 5.6, 4.5, 3.8 | 5.5, 3.8, 4.9 | 43 to 44 |
| The time to spare (fc7d71d) | 341, 342, 285 | 3.9, 4.9, 3.6 | 3.0, 5.5, 4.1 | 43 to 44 |

The peak fell by a third, and the p99 by less than these runs can show.

### The 47 times calm was the stall

We had blamed a busy host. In four of those six runs the node shared ranges with the chassis, and
about 30 ranges fell below three holders. Their copies start at once, in the same 500 ms tick as the
stall, so calls that waited for the detector count as "in repair". The p99 was then 26 to 50 times
calm, and in the other two runs 0.9 and 1.2. Without the ticks of the failover it was 0.8 to 1.3 in
all six. The report gives both figures, and the target is still judged on the first, so this row misses.

Pacing the urgent copies was not tried. They move 550 MB in 0.3 s, and their ranges serve nobody
until they end. Ticks are too coarse to tell what they cost the other ranges.

## The stall after a kill

At the release a killed node stalled keys for 45 to 114 ms, against a target of 100. Temporary
timestamps at each step, on four kills among 512 ranks with three hops, gave:

| Step | Time, ms |
|---|---|
| From the signal until a rank's first socket closes | 15 to 70 |
| Until its watcher's socket closes | 1 to 21 |
| The watcher's dial is refused | under 1, or up to 14 |
| The witness's dial is refused | under 1, or up to 9 |
| The petition reaches a seat | 0.2 to 14 |
| Paxos, both phases | 1 to 8 |
| The view reaches half of the ranks, and all | 3 to 6, and 11 to 19 |
| From the last view until the last call ends | 15 to 45 |

The council's batching and Paxos, which we had suspected, hardly matter. Linux frees a process's
memory before it closes its sockets: a killed test process with nothing else to do closed them after
1.7 ms when empty, 17 ms with 70 MB, and 200 ms with 1,000 MB. With 70 MB of huge pages it took 3 ms.
On busy cores the eight ranks of a node finish up to 60 ms apart, and the job waited for the last.

| Option | Verdict |
|---|---|
| Dial again at once if the first dial is reset | Kept. The listener closes last and resets the dials in its queue. The 10 ms backoff after that was the slow refusal |
| A seat that hears of a dead rank probes its node, and suspends the rest if a second dies and none answers in 15 ms | Kept (`membership/vigils`). The rest are known dead within a second, when their watchers next dial |
| The same after one death | Not built: one rank's crash could suspend its busy neighbours |
| A hop that lacks the sender's view keeps the request, and forwards it again if that view suspends the hop it chose | Kept. After the two changes above, most calls ended by 57 ms, but a few such requests waited for a 60 ms timer and ended at 105 |
| That hop holds the request until it has the view | Not built: every view would delay every call |
| Huge pages | They would shorten only the store's share, and [lost on first touch](storage.md) |
| A thread with its own descriptor table and one socket to the watcher. Only the last thread to exit frees the memory, so that socket or all the others would close at once | Not built, for lack of time. It is the one option here that would help a large process |

On an idle machine, 512 ranks, three runs of three kills each (`--seconds 12`, `kill:random=1` at 4, 7
and 10 s):

| Stall of small calls, ms | Two hops | Three hops |
|---|---|---|
| The release (eb9fe79) | 42 to 72, median 59 | 50 to 104, median 66 |
| With the three changes (57b0c95) | 45 to 55, median 50 | 47 to 72, median 56 |

The later commit also has that day's changes to retries. These ranks hold 70 MB each. One that holds
gigabytes closes its sockets so late that it is found by its silence instead.

## What a paused node is sent

The report said 1.27 times what was written. Both sides of that ratio were wrong.

- The estimate spread the job's writes evenly. But a node is sent only about 16 blocks in 20 s, of
  64 KiB to 8 MiB. The figure now comes from the history: each key's last acknowledged write during
  the pause, for each paused holder.
- A value written during the copy went out twice, in the log and in a page. Pages now leave out rows
  that are newer than the copy. The simulator at once showed a learner promoted with such a write
  still in its tail and the older row dropped (seeds 540 and 699), so the promotion waits one round.

Three runs on 256 ranks then copied 1.04, 1.05 and 1.07 times the exact figure. The learners'
manifests, 16 bytes a key, are counted as copied. How much of the 1.27 each cause made was not measured.

## Calls over 2 s

No complete record has shown a wrong answer or a lost write. Calls have passed 2 s, always with the
processors overcommitted. For the last two runs only the total of violations and two examples, both
late calls, were kept.

| Run | Calls over 2 s | Slowest | Cause |
|---|---|---|---|
| 512 ranks store 8.6 GB flat out, on a virtual machine that has never touched its memory | 300 | 2.63 s | 96% of all time went to page faults |
| The same, paced at 1 GiB/s | 215 | 2.64 s | The same. The next seven runs on that machine, with its memory touched, had none while storing |
| Half the job cut off for 10 s | 1,089 | 2.29 s | Retries, the workers' and the store's, reached seven times the calm request rate and left 2% of the processors idle |

A call gives up after 1.8 s, and a process that waits more than 200 ms for a core reports that late.
No setting can close this gap, but less retrying towards silent ranks would narrow it.

Two changes followed: retries that nobody answers thin out, and calls give up at 1.6 s instead of 1.8.
The cut-off half then had 6 late calls in one run and 405 in another (slowest 2.11 and 2.24 s), and
in both no violation of any other kind. Requests still reach 5.8 times calm, so the fault is reduced
and not fixed. [overload.md](overload.md) has what fixed it.

## The release against this round

Five alternating runs of each on an idle machine, seeds 1 to 5. All 40 met every target.

| Stall, ms: range and median | eb9fe79 | 923ba93 | Slowest call, ms |
|---|---|---|---|
| A node killed, two hops | 55 to 75, 72 | 49 to 60, 51 | 461 and 416 |
| Three hops | 73 to 91, 83 | 58 to 77, 75 | 366 and 527 |
| A chassis silent, two hops | 315 to 325, 318 | 313 to 331, 321 | 325 and 458 |
| Three hops | 336 to 387, 344 | 327 to 349, 333 | 387 and 349 |

Only the first gain is clear of the spread. The release's 114 ms did not recur.

The 10 minutes of computation, which had 1,839 errors at e6c3b2e while the host withheld 16% of the
processors, had none at cb48326 with under 0.1% withheld. That does not show which of the two mattered.

At 6bb8e2b, 32 nodes killed in turn on one machine stalled keys for 161 ms with no error, and every range kept
4 copies in 4 chassis. On 256 ranks, a silent chassis stalled them for 294 ms, killing rank 0's node and
another for 72 ms, and killing two of the council's nodes for 79 ms.
