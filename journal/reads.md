# Reads: confirmed, leased, or confirmed by a quorum

**Leased reads have since been removed,** as a lease keeps a range from [going on without a late holder](benches.md). The rest is the record of the first decision.

## The problem

A primary that was paused must not answer from old state. Asking every holder on each read prevents
that with no clock, and costs a round trip and two messages a follower. We wanted to know what that
really costs, so all three ways were built behind one switch (commit `54f8d91`).

- **Confirmed.** Every follower confirms a round that began after the get arrived.
- **Leased.** A confirmed round stays good for 250 ms from when it began. Followers promise 275 ms,
  and a new primary neither serves nor promotes until its own promise has run out. Wrong if the old
  primary's clock stops during a pause, as it can in a migrated or suspended virtual machine.
- **Quorum.** A failover above the floor keeps 3 holders, so `holders - 2` confirmations always meet
  one of them. Below the floor they may not, so that path waits out a lease.

## Numbers

Eight 4-core virtual machines, 32 ranks, 5 copies, a round trip of about 1.7 ms through a userspace
tunnel. 80% gets, Zipf 0.99, 128 bytes (`holdfast bench --in-job --keys 20000`). Three alternating
runs of each; the range is given.

| | Confirmed | Quorum | Leased |
|---|---|---|---|
| 47 calls/s a rank: median | 3.2 to 3.3 ms | 3.2 to 3.3 ms | 1.7 to 1.8 ms |
| The same: p99 | 5.5 to 5.8 ms | 5.3 to 5.9 ms | 4.7 to 5.0 ms |
| The same: CPU a call, heartbeats included | 490 to 517 µs | 412 to 457 µs | 344 to 368 µs |
| 32 in flight: calls/s | 118,000 to 126,000 | 124,000 to 133,000 | 206,000 to 220,000 |

With a failure under load (`holdfast chaos --nodes 15 --ranks-per-node 1 --nodes-per-domain 3
--copies 5 --blocks 0`, one run each on a busy machine):

| Stall | Confirmed | Quorum | Leased |
|---|---|---|---|
| A node killed | 7 ms | 16 ms | 141 ms |
| A node silent | 302 ms | 294 ms | 282 ms |

A lease hides inside the time that silence takes to detect, but shows after a kill.

## The choice

Confirmed stays the default: it is the only one that is right when a clock stops. Leased wins
clearly on speed and is offered as `HOLDFAST_READS=leased`. A lease is asked for in the round
itself, so ranks with different settings are safe together.

Quorum was removed. The guess was that it would save half the cost at 5 copies. It saves a sixth of
the CPU and none of the latency, since the round trip is the cost and not the number of messages,
and under load one round already serves many gets. It also does not deliver what made it
attractive: with 3 copies every failover is below the floor, so it would trust clocks always.

We looked for a cheap read with no clock and found none. If one survivor must be enough to carry on,
a read has to hear from every rank that could be that survivor.

## Rounds are not overlapped

A primary begins a round only when the last has been confirmed, unless 256 entries are waiting. At
Tidewater's 47 calls a second a round is almost never out, so nothing waits; on a hot key the rounds
batch by themselves.

## Rounds that wait for company: no gain

With 64 ranks and 32 calls in flight each, a call cost about 50 µs of CPU, four times a TCP message.
The guess was that rounds were the cause, each serving one or two calls. So a request carried how
many others its origin had out, and a round for such callers waited up to 30 µs for each (commit
`8a3cb9e`). Counting TCP segments showed the guess wrong: 2.62 a call before, 2.45 after, and the
same CPU within the noise of a shared machine (44 to 53 µs against 47 to 51). Rounds already batch.
Two of those segments are the request and its reply, which cannot share a packet when 32 calls go to
64 primaries. Routing them over two or three hops to share links was worse (2.9 to 3.9 segments).
