# A simulated network that can have a storm

## The problem

On real processes one burst of 16 KB puts could keep a job down for over 30 s, and the simulator never showed it.
Its ports only delayed. They had no limit and dropped nothing, a small message waited at most 100 µs behind
bulk data, handshakes were free, and only a sender had a packet rate. No design for flow control could be judged there.

## The model

Each direction of a connection is a small Reno sender over two queues, the sender's and the receiver's
(`sim/tcp_flow`, `sim/port`). Three things keep it cheap:

- The unit is a segment of up to 1 ms of the link, not a packet.
- An acknowledgement is a time noted on its segment. It becomes an event only if the sender waits for it.
- A lone packet at an idle port is delivered without a second event.

Seeds 5,000,001 to 5,030,000 took 8.9 CPU-ms each before, and 11.7 after, on a shared machine.

## Against real processes

Real runs use 8 network namespaces with `tc tbf rate 100mbit burst 256k latency 20ms` both ways, which is a queue
of 40 ms, on a machine that had other work. Both columns run the protocol of commit f7ba4fe, or within a few commits
of it. The simulated ones are `holdfast sim overload` with the options shown. The real runs test for calm once a
second, so they cannot show less than 2.0 s.

| 2,000 puts of 16,000 bytes from each rank | Real | Simulated |
|---|---|---|
| **Just after the launch**: runs | 20 | 40 |
| Calm within 5 s | 9 | 27 |
| Calm after 9 to 30 s | 9 | 8 |
| Not calm after 30 s | 2 | 5, of which 4 not after 60 s |
| Bytes sent over bytes offered | 1.0 to 5.2, within 30 s | 1.1 to 8.4, within 60 s |
| False suspensions | 2 to 19 views | 2 to 32 ranks |
| **After 1 s of light load** (`--warm-up 1`): runs | 14 | 14 |
| Calm after | 2.0 to 2.6 s | 1.9 to 2.7 s |
| Bytes sent over bytes offered | 1.2 to 1.4 | 1.2 to 1.3 |

| Open loop, one run each | Real | Simulated |
|---|---|---|
| 16,000-byte puts at 100 Mbit/s: capacity | 1,389 a second | 1,101 |
| Goodput at `--load 2`, in the first three seconds | 695, 463, 64 | 426, 457, 103 |
| In the last five seconds | 1% | 0% |
| The same at `--load 10` | 0% | 0% |
| 100-byte puts on loopback: capacity | 1.1 million a second | 0.4 million, with `--processor-slowdown 8` |
| Goodput at twice that | 25% | 0% |

Commit ebc0968 is worse on real processes. Just after the launch, 5 of 14 runs were not calm after 30 s. After 1 s of
light load none of 10 was, and they sent 10 times the offered bytes. Since then a primary keeps small writes out of its
tail while it is backed up, which is the likely reason. The simulator cannot run that commit.

## What went wrong on the way

**The first model showed only the mild outcome**: 60 seeds of 60 were calm within 2.7 s. I suspected that my TCP was too fair,
and tried these on 14 seeds each:

| Change | Runs not calm within 5 s |
|---|---|
| Segments of 5 ms, as Linux's 64 KB are on this link | 0 |
| At most one waiting segment for each connection in its own node's queue, like Linux's small queues | 0 |
| Ranks begin up to 30 or 300 ms apart | 0 |
| A queue of 5 ms | 0 |
| **The burst comes 20 ms after the launch, as in the real runs, and not after 1 s** | 7 |

So the fault lay in the experiment, and the model kept none of these. That made a prediction: a real job that has been warmed
should recover in 2 s. On ebc0968 it stuck every time, and I took the model for wrong, until I saw that I was comparing two
protocols. On the same protocol the prediction held in 14 runs of 14.

**Capacity is a fifth too low.** With Linux's small queues it rose from 1,101 to 1,268. But only 3 of 21 bursts then ended in a long
outage, against 11 of 20 real ones, and bulk flows would no longer fill a sender's queue, as they do in a tunnel. I kept the harsher model.

**A collapse by processor time is too deep**, at 0% against 25%. I did not find out why.

**The old test of a congested network** gave nodes 3,000 packets a second, and failed its limit on seed 2. In this model that rate
leaves a range unusable for 30 s: handshakes and received packets now count, and a message no longer rides for free in a packet that
is already queued. 5,000 packets of up to 60,000 bytes give the same congestion as before, with a median latency through the fault of
415 ms against 398 to 453. There 7 seeds of 8 stall for 4.0 to 5.6 s, over the limit of 3 s.

## What the search found

Seeds 5,000,001 to 5,030,000 were clean on the old model. On the new one, they and 6,000,001 to 6,030,000 gave four failures, none of safety.
Seeds change with the code; these are for commit f7ba4fe.

| Seed | Cause |
|---|---|
| 5029782 | The simulator's own, now fixed: a skewed clock was set back on the rank's latest process, and not on the one that had it |
| 5000071 | `recover` never ends. The two survivors hold views 0 and 6, and the later one restarted in between, so the other ignores its ballots and never fetches its view |
| 5014451 | `recover` never ends. A voter's dial budget is spent on 34 dead ranks, so its answers wait for seconds behind their dials, and a recovery has 1.6 s |
| 6025386 | A range stays unavailable. Its last holder was cut off while all the ranks that it knew were replaced, and it never hears of the new ones |
