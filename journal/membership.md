# Membership: one agreed view

[one-proposer.md](one-proposer.md) supersedes what this entry says of rotating seats and of the pace of views.

Replication is safe only if all ranks agree on who holds each range. The view gives that answer,
and a council of up to nine ranks decides each next view by one round of Paxos. How failures are
noticed is in [detector.md](detector.md); how a job ends or is rescued, in
[closing-and-recovery.md](closing-and-recovery.md).

## The council decides inputs, not views

A `Change` lists who fell silent, who is back and which lists a primary wants. Every rank derives
the next view from it with `View::advance`. A lost chassis moves some 2,500 ranges at 16,000 ranks,
yet its change is 512 members. The cost is a scan of all ranges in every rank for each change of
standings.

Simulated ranks share one view object and remember its successor, or 16,000 copies would not fit.
The history of changes lives in the view for the same reason. A real process owns its view alone
and changes it in place.

## No petition may wait for a dead leader

The stall budget has room for one timeout, and detection uses it. But when a chassis is lost, the
first seat or a hop on the way to it may be inside, and nobody knows yet.

| Option | Verdict |
|---|---|
| A leader with its own heartbeats and an election | A second timeout, in series with the first |
| Send every petition to two seats by two routes | Twice the traffic, and two proposers fight over every failure |
| Let the petition choose: it names its suspects, so each hop avoids their nodes and domains | Chosen. All reports of one domain meet at the same seat, outside it |

Only the last was built. Failures in several domains at once fall back on a retry after 80 ms, by
another seat and route. The `DetectorTargets` test fails every node and every domain in turn.

Hops merge petitions, so a seat hears only from its neighbours in the routing table. Simulated, at
16,000 ranks with the first chassis silent at peak load: all keys usable after 298 ms; in that
second the busiest seat sent 1,533 messages (431 KB), against 543 for the mean rank; no rank had
more than 259 links; and the whole repair took 61 views. That was with this command, before busy
ranks beat faster:

```sh
holdfast sim --scale --block-megabytes 8 --ledger-entries 10 --peak-seconds 1 --fault power:domain=0@0.1
```

## Two views for a failure

Reports of a silent chassis arrive over a whole heartbeat period. The first rule was a fixed 40 ms
between views. It needs three or four views, and a report that just misses one waits the full gap:
a scripted chassis loss took 372 ms where detection accounts for 310. Now the first reports get a
view at once, and the rest get theirs the moment that they cover the node or domain. The last
report, which sets the stall, waits for nothing.

Filling the council's empty seats made a third view, in the middle, and could seat a rank that was
about to be suspended. It now waits 130 ms.

## What went wrong

| Fault | Found by | Rule now |
|---|---|---|
| A rank that was two views behind fetched from a rank that was one behind, and its part of the spread waited 80 ms | The stall test | Fetch from whoever showed the newest view |
| A restarted rank got its seat back only in a later view, so three quick restarts among five seats left no majority. Reseating sooner only narrowed the window | Rolling restarts, scripted and then real | The join itself passes the seat on |
| A rank that was away while all its contacts restarted could address nobody | The simulator | Heartbeats carry an address, and the suspended get one a second |
| A process decided the view that replaced it, and then fell silent with the only copy | The simulator | A replaced process still hands out its view |
| Accusations expired after 400 ms, so a council with slower rounds could suspend nobody | Reading | The life doubles with each expiry |
| Two proposers that both got a change accepted both logged it | A run on 16 machines | A change names its author, who alone logs it |

A line is lost if its author dies between drafting and learning the decision.

## Stale reports

The losing side of a partition accuses the winners, and TCP delivers all of it on healing. Clocks
cannot be compared between ranks, so reports are dated by epoch. Each rank's state holds the epoch
in which its standing last changed, and a report is void if that is later, for the accuser or the
accused. If neither side could decide anything there is no later epoch, and a late report can
suspend a healthy rank for a moment.
