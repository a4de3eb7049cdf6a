# The simulator

## The problem

The rules for failover and repair go wrong only in orders of events that real processes almost never
produce, and 16,000 ranks do not fit on one machine. Both need the real state machine under a
scheduler that we control. `docs/testing.md` says what the result does; this page says why.

## Choices

**One engine for search and for scale.** Search wants cruel networks and tiny jobs, and scale wants
costs and huge jobs. Both are settings of one `Model`, so the scale figures come from code that the
search has tested, and both use the history checker, workload and fault names of `holdfast chaos`.

**Connections, not datagrams.** Dropping messages at random would have been simpler, but the protocol
may rely on a lane keeping its order and reporting its losses. So a cut holds messages back, and only
a broken connection loses them. The one exception is real: what a broken connection had already
delivered to the far kernel may be read after the next connection's messages.

**Each seed turns on few kinds of fault and call.** Calls come in bursts around each fault and view
instead of at a high even rate. A seed is about 700 calls, 19 faults and 12 simulated seconds, and
costs about 14 ms of one core.

**A durability checker beside the history.** A history shows a missing copy only if the other
holders then die and someone reads the key. Looking into every listed holder at each answer and each
view catches most replication mistakes at once: in the table below it is the usual first witness.

**Starting data bypasses the protocol in scale mode.** 2.4 million blocks go straight into the
tables, as after a restore. The faults, the load and all repair go through the protocol.

## What it found

Seeds 1 to 100,000 pass at 0e8ae09.
No seed has found a wrong answer or a lost write in the protocol as written. I had expected dozens;
the rules had been through a model first, and the mutations below show that the search would see
them. Every find was a failure to make progress, or a cost.

| Found | Cause | Fix |
|---|---|---|
| A range resent its tail for ever, 4,700 rounds in 30 s | A follower that lacked a staged value reported the later batches as a gap, and the resent batches crowded out the value | 109e6ce |
| A slow port never drained | Four timers each sent large values again, behind their own first copies | 109e6ce |
| A suspended rank never returned | Every address in its old view had been replaced, so it could not fetch a new one | It answers heartbeats at the address that they carry |
| A full job's range stayed unavailable for good | Other repairs had filled the one rank that it needed | afea00e |
| A job stuck at an old view | The only rank that knew the next view was replaced by it, and fell silent | A replaced process passes on its view |
| `locate` took up to 3.75 s on a cut-off rank | A lookup had no overall limit | 9b48509 |
| Full copies took 81 to 100 s at 16,000 ranks | The repair rate was 32 MiB/s a rank | 128 MiB/s: 45 to 50 s |
| 39% of the processor time at 16,000 ranks | Each rank scanned every range at each view | 80078ab |
| 70% of 16,000 gets of one 8 MB block failed | Gets were sent again while their answers queued | 109e6ce: none fail |
| The slowest of them then took 1.68 s, and at 100,000 ranks 63% failed | Every hop pulled the block from the primary at least twice, and lone gets bypassed the hops | 15004ff: 134 and 171 ms |

One finding has no fix. If every listed holder of a range dies together with all who knew the latest
view, `recover` revives a suspended survivor's old copy, and no survivor can tell. About one seed in
10,000 ends so; the search counts it and asks nothing more of that job.

About as many early failures were the simulator's own: auditing while a slow port still drained,
naming the dead from an old view, judging the council by a view that only the dead knew, joining
twice where the runtime joins once, finding no rank to join through, checking a lookup while a stray
accusation took effect, and comparing copies before followers had heard of a commit.

## Can the checks fail?

Each rule was removed in turn in a scratch copy of 9debfe3, and seeds were run from 1 upwards. The
last column counts the scripts in `tests/sim/races_test.cpp` that failed too.

| Rule removed | First seed to fail | Caught by | Scripts |
|---|---|---|---|
| With too few holders up, copy the tail as well as what is committed | 2 | durability | 1 |
| Only the primary copies | 1 | durability | 2 |
| Keep a pending promotion's learner when it is suspended, and raise the generation on refusing it | 21 | durability | 0 |
| Keep a tail until its replacement arrives | 1 | durability | 5 |
| The same, between two batches of the replacement | 1,466 | durability | 0 |
| Replace a tail entry of another generation | 80 | durability | 0 |
| Confirm reads | 7 | history | 2 |
| Confirm them in a round that began after they arrived | 28 | history | 2 |
| Answer no read before the inherited tail commits | 28 | history | 0 |
| Commit nothing while too few holders are up | 6 | recovery; durability at 17 | 0 |
| Exactly once: answer from the records | 1 | history | 1 |
| Exactly once: find a repeat in the tail | 1 | history | 1 |
| Exactly once: refuse a released number | 4 | history | 1 |
| Exactly once: copy the records with the range | 1 | history | 0 |
| Say `unknown`, not `unavailable`, of a write that was sent | 1 | history | 1 |
| A restarted rank is another member and holds nothing | 1 | durability | 2 |
| A hop shares only a request that is sent after the get arrived | 3 | history | 0 |
| Refuse an old generation | 2 | durability | 0 |
| Drop a holder only above the floor | 1 | floor | 4 |
| Ignore a promotion from an old generation | 226 | durability | 0 |
| Promote only a learner that has the inherited tail | 689 | durability | 0 |
| A learner keeps what it has acknowledged | 5 | durability | 0 |
| A copied page does not overwrite a later write | 10 | durability | 0 |
| A learner drops what the primary no longer has | 22 | history | 0 |
| Paxos: adopt the accepted change | 17 | view agreement | 0 |
| Paxos: keep a promise | 2 | view agreement | 0 |
| Serve only once old leases have ended | 28 | history | 1 |
| Promote only once old leases have ended | none in 1,000 | | 1 |
| A recovery ignores views from the ranks that it declares dead | none in 1,000 | | 1 |
| Release results | 1 | bounded memory | 1 |
| Keep the deadline while a range is unavailable | 5 | deadline | 2 |

The first pass, of 1,500 seeds, missed four removals:

- **Serving before old leases end.** A deposed primary heard of its successor too soon to do harm.
  Faults are now aimed at ranks that a view has just suspended, and one kind cuts a rank off from all
  but its fellow holders, so that it is suspended while its lease is still renewed.
- **Promoting before they end.** I took this for a gap in the search, but a learner waits out a lease
  of its own if the new primary leases. The rule matters only where ranks differ in their read mode.
  Seeds now mix modes; it takes a script to line up the three events.
- **A recovery's exclusion of the dead.** Deaths can now leave messages in flight for seconds, but the
  window is one round trip within a recovery, and only a script hits it.
- **Letting a restarted rank keep its council seat.** This is harmless: the join is itself a view, and
  votes are for one view only. It was dropped from the list.

## Speed at scale

A simulated second of Tidewater's peak is 9 million messages and is bound by cache misses.
A whole repair at that rate would take a quarter of an hour, which is why the load drops once every key is usable. At first it dropped after a fixed
time, and a 5.4 s outage was reported as 8.1 s, because the next call to the range came late.

The simulated figures in `docs/scale.md` come from add196d (the 20 draws, 30 hours at 1,024 ranks,
the comparison at 64), e4dc824 (the whole ledger, 100,000 ranks), a7d1ca2 (hot keys, the comparison at
512), cf823eb (the curves, and the other faults at 16,000 ranks) and 0e8ae09 (30 hours at 128 ranks).
The real runs at 512 ranks are of dfb57d8.

Six real runs at 256 ranks were meant for the comparison too, but the machine had a load of about 100
from other work. Their stalls were 0.2 to 2.9 s, calm calls took up to 259 ms, and three runs had calls
over 2 s, with no wrong answer. They measure the queue for a core, which the model leaves out.
