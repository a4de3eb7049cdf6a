# Repair under load

This supersedes "Learners vote from the start" in [replication.md](replication.md), and the paced and
staggered copies of "The p99 during repair" in [fault-runs.md](fault-runs.md).

## The problem

Promise 5 was broken on full links. The job is 40 one-rank nodes on 10 Mbit/s, with 4 copies, 4 MB in each
range and a flood of 4 KB puts. Two holders of a range are killed, which takes four ranges below the floor.
`holdfast sim repair --load N` and `bench/overload repair times=N` run it.

| Seconds until the keys are back; until copies are full | No load | 0.85 of capacity | 4.7 times |
|---|---|---|---|
| Before, simulated, three seeds | 20 to 29; 24 to 33 | 31 to 71; 69 to 112 | 106 to 111; not in 120 |
| Before (b7aa303), real, one run, flood of 70 s | 13.4; 19.5 | 26.5; 44, with 102 false suspensions | 73; not in 75 |
| Now, simulated, four seeds | 6.8; 13.7 | 7.7 to 8.2; 20 to 21 | 7.6 to 7.7; 20 |
| Now, real, three runs | 7.1 to 7.3; 14.1 | 8.5 to 8.9; 24 to 26 | 9.0 to 10.8; 28 to 30 |

| Real, seconds until copies are full; two runs under load | No load | 0.85 | 4.7 |
|---|---|---|---|
| One node killed | 7.0 | 15.9, 17.7 | 19.1, 19.5 |
| One node leaves | 7.0 | 10.1, 10.5 | 11.8, 12.1 |

The real runs shared four cores, three or four jobs at once, on a busy machine. They poll with `holdfast locate`, which is itself slow in a flood: in two
further runs the job's log had the keys back after 8.1 and 8.5 s (0.85 and 4.7), and the poll after 8.7 s. So the goal of 1.25 times the idle time is met in the
simulator and at 0.85, and **missed in two of three real runs at 4.7**. One of the earlier real runs at 0.85 suspended a healthy rank.

A copy had a window that follows delay, and so had each origin. That is one window against forty, and the
calls' target was twice the copy's.

On many machines a second fault showed. A learner confirmed every round from its first moment, so a chassis that returned put
cold links and busy machines in the path of half the job's calls.

## The roofline

A link carries 1.195 MB/s of TCP payload, so one copy takes 3.35 s. Neighbouring ranges have the same
holders, so two survivors must send four copies before all keys are back: **6.7 s**. Full copies need eight, from those
two and to two others: **13.4 s**. After one death or one `leave`, placement sends all four ranges to one rank, also 13.4 s, or
to two. No choice of learners beats 6.7 s, as the survivors' links are the limit.

## How calls yield: the options

| Option | Verdict |
|---|---|
| A higher delay target for copies | Tried earlier: 83 s became 34 s. An origin's window follows the mean of all its destinations, so one full link hardly moves it, and the queue grows until it drops |
| Origins derive from the view who is copying | On paper. It needs no message, but an origin knows neither the link's speed nor whether it is full, and cannot know the learners |
| Hold calls at the primary | On paper. Their bytes have crossed its link already, each becomes overdue and shrinks its origin's window for all ranges, and is sent again after 0.8 s |
| Refuse them at the primary | On paper. The origin sends the next one at once |
| **Serve the call, and tell its origin to rest** | Chosen |

A rank with a copy charges each call to a debt that runs down at the calls' share of the copy's rate. The answer carries
the debt as a rest. It is a queue in which nobody waits: with N origins the debt settles at N calls' worth.
Followers report theirs with each confirmation.

The danger was a copy that is slow for a reason at its other end: a share of its rate would throttle a healthy
rank. So calls yield only while the *first* answer of the rank's own rounds is late, which shows that the queue is local.

## What each rule gains

Simulated, keys back in seconds. The rules were added in this order, so each row includes those above it.

| Rule | No load | 0.85 | 4.7 |
|---|---|---|---|
| Before | 20 to 29 | 31 to 71 | 106 to 111 |
| Rests; a page always under way; other copies at that rank wait | 6.9 to 13.6 | 9.5 to 27, with suspensions | 8.5 to 15.8 |
| Each survivor begins with another learner; one call after a rest; pages from 16 KB | 7.0 | 9.0 to 9.7 | 8.7 to 9.0 |
| A page of *every* urgent copy under way | 6.8 | 8.0 to 8.3 | 8.0 to 8.3 |
| Rests may grow at 32 times the time that the link has been full, not 4; a debt is never cut | 6.8 | 7.6 to 8.4 | 7.7 to 9.4 |
| The answer to a late write's settle also starts a rest | | | 7.6 to 8.1 |
| Near the longest rest, the primary cancels heavy writes | 6.8 | 7.4 to 8.2 | 7.5 to 7.8 |
| Rests are checked (below), on top of the origins' new windows | 6.8 | 8.0 to 8.2 | 7.8 to 8.0 |
| A rank's urgent pages have one size | 6.8 | 7.7 to 8.2 | 7.6 to 7.7 |

- **Learners in turn** is what halves the time with no load: both survivors used to pick the closest rank.
- **All urgent copies at once** is a trade. One after the other, the first range is back in half the time, but its
  waiting calls then flood the link that the second needs. Promise 5 is about the last key.
- **The slow mode** at 4.7 took longest to find. On a learner whose link was already losing packets, writes took over 1.6 s, so their origins had
  given up and never saw the rest.

On a large job, simulated with 512 ranks on 64 nodes whose links are 80% full by packets, and 10% of nodes killed. Each row takes one rule out:

| Without | Longest stall, packets of 60 KB | Of 1,448 bytes |
|---|---|---|
| Nothing | 0.99 s | 8.2 s |
| All other copies of the job wait for the urgent ones | 1.23 s | 9.9 s |
| Other copies begin at random moments, within 1 ms for each rank | 1.02 s | 9.5 s |
| Other copies leave gaps when their window is under a page (a chassis dies and restarts) | the same | 0.72 s, from 0.63 |

With small packets those links have 1.2 MB/s to spare, and a range with an 8 MB block cannot be back sooner unless light calls yield too.
The last two gains are small, and from one seed. The random start stays because real machines have 64 ranks behind one queue, not 8.

## Blocks on busy machines

On 2,048 real ranks with 5% killed, half of the 96 ranges below the floor were back 0.2 s after their view, and the last
after 2.1 s. The late ones moved 1.6 MB/s each: one piece of 32 KiB a round trip. The pull window took others' delay for its own.
The simulator showed the same once it had a round trip of 3 ms and much jitter (a temporary patch):

| Delay that urgent pulls aim for, each way | Jitter of 20 ms | 40 ms |
|---|---|---|
| By the window's size, from 2.5 ms | 2.1 to 2.5 s | 9 to 14 s |
| At least 25 ms | 1.2 to 1.3 s | 2.7 to 3.0 s |
| **50 ms** | 1.2 s | 1.9 to 2.2 s |

The same for pages gained nothing there, and cost the 40 nodes 0.4 s, so only pulls do it.

## A learner that does not hold up calls

| Option | Verdict |
|---|---|
| It follows the log but lags, and the primary keeps committed entries for it | On paper. It needs a second path for staged blocks, and the learner still gets every round |
| Copy without the log, and then do today's copy for the difference | On paper. The simplest, but every key's name crosses again, and calls depend on the learner for that whole walk |
| **Copy without the log, and note the keys written behind the walk** | Chosen. The learner joins for the noted keys and the records |

The learner may join at any moment, since from then on the copy is the old one. So the notes are bounded: past 16,384 keys it joins
early. A range that does not serve joins at once. A key is noted by the furthest page ever *sent*, as a page that was sent again
may lose to the older one.

Records are frozen when the learner joins, and paged. The log runs on meanwhile, so a page is merged as something earlier; a test tries every order.

A learner that alone holds up a round for 100 ms is dropped, and keeps its table. Slowness never accuses it. That left a hole: one that
loses only large packets answers everything but never gets a page. It is now passed over after repeated losses of one page.

With a chassis back after 36 s on 1,024 simulated ranks, the longest stall fell from 2.5 s to 0.63 s and views from 201 to 17. That includes the
same day's work on dials and detection, and was not taken apart.

Each rule was taken out in turn, and 500 seeds run. Without the notes 131 fail, without the erased keys among them 6, and without the
records 33. Sending the records before the learner has joined fails none, so a unit test guards that. With pages of one row and a join at
the first note, all pass.

## A storm

In the collapse of a job of 8,192 ranks, 95,000 copies began for ranges below the floor, nearly all for holders that were only slow. Each opens links.
So while more ranks are silent than a domain and 5%, which is beyond promise 5, such a copy waits 1 ms for each rank of the job, up to 5 s. The price is that
much longer with too few copies, if so many have really lost power. What it gains in a storm has not been measured.

## One rate

Real, 32 ranks on 4 cores over loopback, 1 GiB, two nodes killed, two runs each:

| Rate of a sender | Full copies after | p99 in repair over calm, without the failover |
|---|---|---|
| Before: 12 to 15 s a copy, staggered | 12.9 s | 1.3, with the failover |
| 8 MiB/s | over 9 s | 1.4, 1.6 |
| 32 MiB/s | 3.2 s | 1.9, 2.0 |
| **128 MiB/s** | 0.9 s | 3.7, 2.6 |

A second of slower calls buys twelve seconds less with too few copies. A repair that short also shares its few ticks with the failover,
so the report's plain "p99 in repair" now mostly shows the stall.

## What failed, and what was not needed

- **Wrong guess: no evidence means a full link.** Idle jobs then throttled calls while a fault held a copy up, and 11 of 2,800 seeds failed their
  audit. Now no evidence means room, and a rank that needs evidence runs a round.
- **Wrong guess: a view always ends a rest.** A copy can stop without one, and 4 of 28,000 seeds then had a healthy range closed to heavy calls for 8 s. Rests of at most 1 s would
  let 640 KB/s through, half of the link. So an origin that holds a call asks the primary every 0.8 s with an empty read.
- A share of 1/32 instead of 1/16 for each kind of call gained under 0.1 s.
- Letting an urgent block always have a piece under way gained nothing. Its window's target did.
- Sending one call ahead when a range comes back gained 0.1 s, within the noise.
- **A new generation still ships its whole tail.** In a whole run of 2,048 real ranks, all new primaries together inherited 5,000 to 7,000 entries.
- **Copying from a suspended rank** needed no new path. While any holder is up, that one is the source; a rank with a last copy is readmitted without proof.

## What is left

- Calls under 1 KiB never yield. In a flood of 100-byte puts at twice capacity, keys are back after 12 s instead of 7, and after 15 to 17 s if the data is in blocks.
- Only the ranks with a copy ask for rests, not the others on their node.
- Repair that is not urgent is slower on real links than simulated: 2.3 to 2.8 times the idle time, against 1.6. The cause is not known.
