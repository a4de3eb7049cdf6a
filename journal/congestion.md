# A failure on a network that is nearly full

## The problem

On 16 machines, 1,024 ranks at Tidewater's rate used all of the 20,000 packets a second that each
machine's tunnel passes. Calm, that only meant a p99 of 86 ms. Then one chassis fell silent, and the job
never recovered in the 50 s that were left: 2.1 million errors, 3,165 healthy ranks suspended and 705 views.
That breaks P5. At half the rate the same fault cost 0.5 s and no error.

Calls were sent again 17.8 million times, six times each. After a view with a suspension a call waited
only 60 ms for its answer, which was less than answers took. The repeats delayed heartbeats, which caused more views.

## Reproducing it

The simulator had no queue that small messages could fill. `--packets` gives each node one.

```sh
holdfast sim --scale --nodes 128 --nodes-per-domain 16 --block-megabytes 1 --ledger-entries 10 \
  --peak-seconds 8 --packets 2000 --fault power:domain=1@1
```

| Simulated: stall, errors, healthy ranks suspended | 2,400 packets a second | 2,000 | 1,700 |
|---|---|---|---|
| eb9fe79 | 1.0 s, 0, 0 | 21 s, 555,000, 827 | Not run |
| A retry budget ([overload.md](overload.md)) | 1.0 s, 0, 0 | 1.5 s, 0, 0 | 6.0 s, 7,900, 423 |
| And the detector waits longer by the mean round trip (chosen) | 1.0 s, 0, 0 | 1.6 s, 1, 0 | 2.8 s, 19,000, 0 |
| By twice that | 1.1 s, 0, 0 | 1.7 s, 12, 0 | 4.2 s, 31,000, 0 |
| By four times | 1.8 s, 79, 0 | 2.2 s, 11,000, 0 | 3.6 s, 36,000, 0 |

The budget does most of the work. The first guess for the detector was four times, as the slowest answers take about
that. But detection has three steps and each is stretched, and while a chassis goes unnoticed the queues grow.

Real machines, which also drop packets, favour more patience. On 896 ranks at 60 calls a second, one run each:

| The detector waits longer by | Stall | Errors | Healthy ranks suspended |
|---|---|---|---|
| Nothing | 3.6 s | 6,854 | 45 |
| Three mean round trips | 2.3 s | 282 | 14 |

Twice the round trip, as a compromise, failed the simulated regression test (7.1 s against its limit of 3), so once stayed.
That test is narrow: its seed stalls for 1.9 s and seeds 2 to 4 for 3.2 to 4.3 s, where eb9fe79 is unusable for over 30 s.
Two more ideas changed nothing beyond that spread, and were not committed: stretching the origin's timer
too, and paying no bonus for rescued calls while congested. A trace shows why. Suspending a chassis takes three
views, and each takes a second when its messages queue behind the data. A separate connection
for them, with a higher priority, is the next thing to try.

## TCP's resend timer

We had set it to 50 ms, without backoff, so that a lost heartbeat would not look like silence. On a full link that was
harmful. Most connections are idle, so their estimate of the round trip is stale, and a queue of 100 ms makes
each of them resend what was never lost. It was not needed either, since the witnesses probe over other connections.

| Stall after a silent chassis, one run each | 50 ms | The kernel's 200 ms |
|---|---|---|
| 128 ranks on one busy machine, 5,000 packets a second a node (`tc tbf`) | 0.73 s, 338 resends on one node | 0.66 s, 119 |
| The same at 4,000 | 1.6 s, 388 | 1.1 s, 136 |
| 896 ranks on 14 machines at Tidewater's rate, healed after 16 s | 2.7 s, 719 errors, 14 suspended | 1.6 s, 0 errors, 1 suspended |

The option was added in 3402e79 and removed in 8d52130. In the last row, the cut left one rank reachable by mistake.
