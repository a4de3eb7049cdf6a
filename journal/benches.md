# Benches: a range goes on without a late holder

**State: built, and not yet fit to land.** No seed has given a wrong answer or lost a write, and freezes cost no view. But some tests of overloaded links fail. [What is left](#what-is-left) is in order.

## The problem

Every call waited for all holders of its range. So one silent or frozen node stopped its ranges until the detector and the council had acted: 250 to 600 ms on real processes.
A killed node stalled them for 30 ms, so seven eighths of that was the detector's wait. A quicker detector would suspend more healthy nodes, at about five views and 40 copies each. Among 2,000 nodes some node is always late.

Of the calls that freezes delayed by over 100 ms, 77% waited for a follower, 19% for the primary and 4% for a hop. So all three need a way round.

## The design

| Late | Way round |
|---|---|
| A follower | Its leader benches it, by a lineup that the other holders and four of five notaries take |
| The primary | A follower stands for the next ballot, and leads as a deputy until the primary plays again |
| A hop, or a stop of a walk | The origin hedges: it sends the call again, to a follower, by other nodes |

The [architecture](../docs/contributing/architecture.md#a-late-holder) says where each part is, and [bench-model.md](bench-model.md) has the rules that keep answers right. No clock decides an answer.

| Not built | Why |
|---|---|
| Majorities, without notaries | With 5% of 2,000 nodes dead, some range has no majority in 36% of cases, against 1 in 8,800 before. With five notaries it is about 1 in 8,000 (all calculated for the first design, whose quorums are the same) |
| Paxos on the log, with the best log adopted | The first design. It changes fills, reserves and copies, which have lost data before. Lineups leave them as they are |
| Notaries that take the writes themselves | Reads would then have to ask them too |
| Leases | Nobody can be benched until a lease ends, so the lease becomes the stall. `reads=leased` is removed for that reason |
| A copy for a follower that is beyond the kept log | The bench ends instead when the kept log is full, and the detector is told. That saves a path that would seldom run |

## Figures

@@FIGURES@@

## What each rule gains

All are simulated, on one seed of `holdfast sim noise` with 50 nodes of 8 ranks, or on the named test. Times are in ms.

| Change | Before | After |
|---|---|---|
| Benches, takeovers and hedges, with the old detector. Freezes: stall; views | 396; 30 | 585; 39 |
| The patient detector | 585; 39 | 619; 0 |
| Hedge a call that a hop holds, as the hop's window for a frozen node is full | 619 | 123 |
| A hedged call's time does not teach patience. With half of all calls hedged, it had learnt to wait 90 ms. A silent chassis | 187 | 98 to 113 |
| A follower asks a quorum before it takes over. Takeovers in three seeds of overload | 153, 92, 25 | 21, 3, 3 |
| Any of them that has heard the leader ends the doubt | 21, 3, 3 | 5, 1, 3 |
| A follower says that it has taken a hedge, and the origin then waits longer. p99 at a third of the speed | 69 | 45 |
| Add 4 times the usual lateness of timers to the patience, not 12. p99 at a sixth of the speed | 75 | 50 |
| Walks skip the benched, and one slow walk is no queue. Freezes: p99; messages a call | 34; 8.8 | 28; 8.4 |
| At most two hedges on their way to a leader, and a fine for one that did not help. A hot range's share of unknown writes | 0.075 | 0.036 |

## Wrong guesses

- **`Congestion::restraint` as the sign of a full link.** It made five tests of overload pass. But a probe of a frozen node raises the same peak, so the next freeze got no bench: 500 calls took over 100 ms instead of 10. A budget of benches and a high median took its place.
- **A stalled leader opens its own inquiry.** That made four more accusers for each rank. Now it only tells the watcher to be quick.
- **Whole blocks skip a benched follower.** It worked, but one block fills the kept log, and tests of slow followers lost their meaning. Blocks wait, and get the quick verdict.
- **More hedges, sooner.** Up to seven for each call reached one busy leader, and made a slow node's neighbours slow too.
- **With `--accept-old-values`, elect among the survivors as usual.** Two stale ones may differ, and a stale tail may have a version that a deputy gave to another write.
- **The wait for a round goes on across a bench.** The next answer to be read then made the second follower late by the first one's time, and it was benched too.

## What is left

@@LEFT@@
