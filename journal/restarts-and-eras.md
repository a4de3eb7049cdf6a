# Restarts, eras and old values

[restarts-in-numbers.md](restarts-in-numbers.md) continues this, and has the verdicts on the last section's seeds.

Steady replication had passed every outside check. All the losses in this file came from one wrong assumption, made
in several places: that a name (a rank's site, an incarnation, an epoch) goes on meaning what it meant.
Of the options below, those in bold were built, and the others weighed on paper.

## A rank is where it runs

The layout was fixed at launch, so three ranks restarted on one spare still counted as three nodes in three chassis.
Two crashes then lost acknowledged writes while `status` said safe.

| Option | Why not, or why |
|---|---|
| Refuse a restart on another node | Spares are how a long run goes on |
| Assign new IDs from the new hardware | Every range would move |
| **Keep the IDs, and number the hardware afresh** | The placement rule already skips used nodes and full domains, so repair, the floor and the seating needed no change |

A view holds the moves, and builds a new layout when they change. Node numbers are then not stable, so nothing may keep one
across views; the check on a killed node did, and now keeps a rank. Buckets and the heartbeat ring stay as at launch:
they affect only speed, and rebuilding the ring would change every rank's watchers at once.

A restart with no domain, in a job that knows all of them, is refused. "A node with no domain is its own" would count a spare
in chassis 1 as a second domain beside chassis 1.

## Joins that outlive their process

A join had no date. Requests made during a pause of the council were granted when it woke, long after their processes
had given up, and replaced the paused holders, who were the only ones.

No request can be made proof against this: the process can always die just after sending it. What can be done is to make the
window small, and the harm survivable.

| Option | Result |
|---|---|
| Expire joins by time | A paused seat reads the request from its socket and takes it for fresh |
| The proposer probes the joiner before its accept | The joiner runs no protocol yet, and the window is no smaller than with the next row |
| **Claim, then confirm** | The claim changes nothing, and the old process's return voids it. Costs one more view for each batch of restarts |
| **Never replace a silent rank that may hold a last copy** | A rule of the view, so it holds whatever the timing |

A wrong guess: that the report "its port refuses" could be trusted in the second step too. A firewall also refuses, and a
late confirmation would then replace a healthy rank. It now only marks the old process dead in the first step, from which that
can return.

## Eras

A recovery over a dead council decides the successor of the survivors' view. The dead may have decided one too. Three faults
followed, each patched before and each back in another form: two views with one epoch; an incarnation given out twice, so
that a new process's put matched a dead one's record and was acknowledged without being applied; and late messages with a
generation that had been given out again.

An epoch now has an era, and a view lists where each earlier era ended. So any rank can tell whether a message's view lies in its
own past, was given up, or is of an era that it has yet to see; these are handled, dropped and parked. A process that holds a
given-up view cannot be brought back, as its copies may be of generations that mean something else now. It ends as if replaced.

- **The recovery no longer adopts the council's accepted value.** That was Paxos's rule, but with a quorum that need not meet the
  council's, so it was a second way to decide a view twice (found by reading, not by a seed). It adopts only another recovery's. If the survivors hold half the
  seats, the quorums do meet, and there is no new era.
- **Write IDs have no era field.** It was the first plan, but a survivor's write is retried across the recovery and must keep its
  name. Instead an incarnation is a million times the era, plus the restarts.
- That left one hole. A follower that took an entry of an unseen restart forgot the records of the rank's older process, which
  may survive the recovery. Such entries now wait for their view. Parking every message of a later view would also do, but would
  put the spread of each view on the data path.
- Merging petitions takes the latest epoch, which would have hidden a given-up promotion among good ones. Hops take none of another era.

## When `recover` needs its flag

The old test asked whether the dead spanned three nodes in two domains. With a restart they need not: two dead nodes of three
can replace the cut-off third on a spare, and go on. The survivor sees just what it would see had they lost power at the cut.

| Option | Why not, or why |
|---|---|
| Always need the flag when the dead held a majority | Right, but then every rescue of a small job needs it, and it stops meaning anything |
| Never replace a silent rank without the user's word | A three-node job could not use a spare unaided |
| Judge by how soon the ports refused | Rests on a clock, and a power loss refuses nothing |
| **A witness outside the job** | The restarted process notes itself in the directory between its two steps |

The two steps matter here too. A restart that was only tried, after the council had died, leaves no note, and that is what
users do first. With a rendezvous there is no shared directory, so the flag is always needed. The test moved from the command
into the protocol, where the simulator reaches it: its operator now gives the flag only when asked for it.

## A replaced process

Its `settle` said `Unknown` for ever, since no range answers a replaced member. Letting it settle for real would need records of
old incarnations to be kept, without bound. It says `Closed`, like its other calls. Its guests got `Closed` from a healthy job; it
now drops them unanswered, and they move on as after a death.

## Two dead ranks that nobody suspended

Witnesses were drawn only from those most independent of both ends. With three nodes, each survivor's one such witness was the other
dead rank, for ever. After four rounds any rank is asked. The new faults then found the last case, a council of one seat that
outlives every witness; it judges alone.

## What a larger search found

With connections, queues and overload in the simulator, 730,000 seeds gave 15 failures, none in steady replication. Those of restarts and recovery:

| Seen | Cause | Now |
|---|---|---|
| `close` returned while a running rank had not called it | A claim that the rank was gone arrived 11 s late, after the rank had come back, and marked it dead | A claim carries the epoch that it was made in |
| `recover` never ended | A voter had missed the proposer's restart, and had no address to fetch the view from | The proposer sends a heartbeat with its ballots |
| The same, among 48 to 60 ranks | Seats of the dead council outbid it, and its dials to voters waited behind dials to the dead | Seats back off for up to 3 s, and a first dial goes first |
| Old values after `recover`, twice | The store had asked for `--accept-old-values`. The simulated operator gave it, as a replaced process knew the last view. | Only processes that can vote count as knowing it |
| A rank decided views for ever, within one step | Its forced join began an era, which made the join's incarnation outdated | The attempt ends, and the process asks anew |

The last row is from the next million, at `7edfb55`. Its two seeds, 40287757 and 40444635, showed only as searches that never ended: the simulator has no check for a step that does not return.

## What still fails

Those seeds, 40,000,001 to 41,000,000, leave six failures. They replay at the commit that added this section.

| Seed | Violation | What we know |
|---|---|---|
| 40132110 | A listed holder lacks an acknowledged write | The store refused to recover without `--accept-old-values`, and the simulated operator gave it, as a live restarted rank held the newest view. The recovery did not hear from that rank. Either it should ask the restarts on record, or the operator is too sure. |
| 40186359 | A get of a healthy range is unavailable | Two offers to a restarted rank never arrived, and no link broke. Probably the dial waited for the dial budget. |
| 40461285 | The same | Answers on links that had been delayed by 2.7 s did not arrive 3 s after the delay ended. Probably stale links. |
| 40502298 | Released results are kept | Not traced. In an earlier seed a settle was still pending, 4 s after healing. |
| 40841113 | A spare copy is kept | A holder was dropped 0.1 s before the check, and was a learner. Why it was dropped is not traced. |
| 40801154 | A leaving rank has not left after 120 s | Not traced. |
