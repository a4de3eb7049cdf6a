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

## The p99 during repair

After a silent chassis, 256 copies began at one instant and moved 4.2 GB in 6 s. The first guess, that
they were not paced at all, was wrong: each was paced to take 6 s, but sent its first page at once.

| Repair of a silent chassis, one run each | p99 in repair | Calm | Full copies |
|---|---|---|---|
| All start together and take 6 s (dfb57d8; the host was also busier) | 23.4 ms | 2.8 ms | 36 s |
| Starts spread out, 12 s each (6bb8e2b) | 3.9 ms | 3.1 ms | 43 s |

## The stall after a kill

A killed node's eight ranks are found dead in one to three views, 22 to 105 ms after the signal. Five
runs, at those two commits, stalled small calls for 45 to 114 ms, so the 100 ms target
is met only narrowly or not at all. Where that time goes has not been measured; a likely part is that
Linux frees a process's memory before it closes its sockets.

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
and not fixed. Next to try: one attempt for each silent range on behalf of all its waiting calls.
