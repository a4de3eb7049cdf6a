# A weak machine or a crowded rank should slow only itself

**Nothing on this page is in the product yet.** It is the design of four patches in [unfinished/](unfinished/README.md). [What has been run](#what-has-and-has-not-been-run) is at the end, and it is little.

## The problem

Among 500 machines a few always keep under half of their time, and [the whole job](where-the-time-goes.md#the-table-of-the-whole-job) waited for them. Four causes have since been shown on a few cores.

| Cause | Bugs | Patch |
|---|---|---|
| A weak machine keeps its share of the primaries, and a benched primary serves no block | [5700](bugs/5700-blocks-queue-at-weak-machine.md), 2114, 1953, part of 1956 | `relieved-ranks` |
| A takeover throws away the primary's work on blocks | What [5005](bugs/5005-hiccups-keep-blocks-unsafe.md) and 5701 have left | `work-outlasts-takeover` |
| A call that fails while it waits for its rank's memory loses its age | [5703](bugs/5703-patient-puts-of-many-guests-starve.md), 5704, 5705 | `oldest-caller-first` |
| The program's threads and pages hold up the rank's lock | [5702](bugs/5702-many-calling-threads-suspend-their-node.md), 3328 | `program-cannot-hold-lock` |

## 1. Relieved ranks

A rank that keeps being benched gets a mark in the view. It keeps its copies, but leads no range, and new stripes leave it out. [Suspending it](stolen-time.md) did harm, because that costs copies and sets off repair. A wrong mark costs two views and two elections, and the uploads that were under way.

### Who finds a rank weak

| Option | Verdict |
|---|---|
| Its stolen time | No. It misses other causes, and needs a second rule for jobs that all lose alike |
| Leaders report a follower that has relapsed four times, and the council wants two nodes' word | The first plan. The council would have to keep, age and weigh reports, and reports would go on for as long as the mark does |
| **The rank reads it off the lineups that it gets** | Chosen. Those are the other nodes' word already. It sends one request when it falls behind and one when it has recovered, and the council keeps nothing |

The rule: benched in two thirds of its last 40 looks, 0.1 s apart, either by leaders on two nodes or in a range whose primary it is. A list benches at most two holders, and only those that are far behind the rest, so the test is relative.

I tried the rule before writing it. A debugger logged each lineup that each rank took note of, in the simulator of f119590d, and a script replayed the rule over that log. **All figures are simulated, one run each, and nobody was really relieved.** So they show when the rule would first fire, and nothing of what follows.
The job was `holdfast sim noise --nodes 20 --ranks-per-node 4 --nodes-per-domain 5 --copies 0 --block-megabytes 30 --check-one-in 16 --gigabits 0.6 --packet-bytes 60000 --processor-slowdown 48 --block-calls 0.3 --seconds 20 --seed 2`. It has 80 ranks and four copies.

| Scene | Busy | Longest stall of a sound caller's block, s | Weak ranks that would ask | Other ranks that would |
|---|---|---|---|---|
| Calm | 56% | 0.3 | | 0 |
| One node 2 times slower | 57% | 0.3 | 0 of 4 | 0 |
| 2.5 times | 57% | 0.3 | 2 of 4 | 0 |
| 4 times, `--stolen` | 60% | **12.4** | 4 of 4 | 0 |
| A burst of 32 blocks a rank | 70% | 1.0 | | 0 |
| That burst, and one node 2.8 times slower | 75% | **19.9** | 4 of 4 | 0 |
| The same with 64 blocks and `--calls 2` | 75% | **11.7** | 4 of 4 | 0 |
| Five nodes 3 times slower, seed 3 | 63% | 0.6 | 2 of 20 | 0 |
| Two nodes 3 times slower, `--copies 5` | 55% | 1.0 | 0 of 8 | 0 |
| All nodes 1.6, 2.5 and 4 times slower | 76, 90, 98% | | 0 of 80 | |
| All 2.5 times slower, `--copies 5` | 89% | | 0 of 80 | |
| `--calls 200` | 95% | 0.4 | | 0 |
| Each node freezes for up to 0.25 s about every 10 s | 57% | 1.7 | | 3, of one node |
| Up to 0.5 s about every 20 s | 58% | 2.1 | | Up to 14 |

The log does not say which nodes the simulator had slowed. I took them to be those whose ranks were benched again and again.
In the three scenes in which blocks stall, every weak rank would ask 2.6 to 4.1 s after its first bench. Where all are slow nobody asks, as hardly anybody is benched.
The last row is an upper bound: that run had 16 suspensions, and the script, unlike the patch, counts the stale lineup of a holder that was dropped.

**The rule is blind where nobody is benched:** in jobs without rosters, such as those of three copies or of [one large domain](bugs/5708-lopsided-job-benches-nobody.md), and where two of four holders are weak.
It is not known whether real machines, whose time goes in slices of about 12 ms, are benched as steadily as simulated ones. Look at that first.

The mark is a rank's, not a node's. A restart then ends it, one crowded rank needs no other rule, and a node that is only a little too slow sheds only some of its ranges. It costs more views, which the council batches like ordinary promotions.

### How the lead moves

| Option | Verdict |
|---|---|
| `View::primary` passes over relieved holders | The first plan. But hedges, the hops of repeats, `locate` and the harness take the first holder for the primary, and `primary` is on every call's path |
| A promotion to a new order | It needs all holders to play and pledge, and the weak one does not play |
| **The view reorders the list, raises the generation and keeps the roster** | Chosen. "The primary is the first holder that is up" stays true, and repair already ignores the order |

For safety this is a failover whose old primary stays listed. The successor holds an election, so a benched one does not lead. The model of lineups gets that step, and a history that gives a stale get if the view began a new roster instead.

The order is a pure function of the list and the marks (`View::in_order`). The next closest holder is probably on the same node for all of a node's ranges, which would double that node's load. So successors take turns by plane.
At most half of a list is relieved. No mark changes in a sealed or closing view. A promotion sorts by distance, so it raises the generation twice where the closest holder is relieved.

A rank gives the mark back after 30 s in which the rule has not held. A rank that leads nothing may well seem fast, so that doubles with each relapse, up to 4 minutes.

### Fragments

`sparing_code` codes for the other keepers, with the full margin. On 16 nodes in four domains, a weak domain turns 10+6 into 6+6 (*calculated*). There no put can do without that domain's rows otherwise, as it needs 14 of 16.
A primary does so only while all that it stores would still fit if it grew as much, and never if fragments would more than double. By reading, no block is rewritten for a mark. After its end, narrow stripes are widened only once the store is half full, as after any absence. Readers try relieved keepers last.

### Still to do

- Delete the stolen-time clause of `Coding::suits` and the busy primary's clause of `is_hot_after_read`, and try without `ReadShedder`. They still serve jobs without rosters, so measure first.
- `status` does not name relieved ranks. Only the log does.
- Views, changes and petitions gain fields, so the tools of 0.7.0 cannot read a job of this build. Decide whether `kWireVersion` must rise. No stored format has them.
- A weak node still is a hop, a notary and perhaps a seat.

## 2. Work that outlasts a takeover

Splitting `Primary` proved needless: [bug 5005](bugs/5005-hiccups-keep-blocks-unsafe.md) hands the stripes under way to the same rank's next term, and that cured both cases. The patch hands over the two things that it leaves. Both were found by reading.

- An upload that is complete but not yet committed is sent again from nothing. It has not been ordered either, so the same argument lets it go on.
- The waits of `Rewrites` begin anew in each term. So takeovers under 30 s apart keep a whole block from ever being coded, and keep the budget of repair from opening.

Gathers already outlive a term, as the rank owns them. Whole copies in `Staging` and the waits of `Repair` still do not. A primary whose hiccups go on is relieved, which should end its takeovers.

## 3. The oldest caller first

A large call waits in up to three lines before the node's, which alone went by age: a thread's for the node's line and for room, and a guest's for room.

| Option | Verdict |
|---|---|
| One room and one queue for threads and guests | Not built. Guests' room has rules for slow hosts that threads do not need, and the cases starve within each kind |
| Ages kept by each line | A call that fails in one line would be young in the next |
| **One record of ages, and one order in every line** | Chosen. `Refusals` is the rank's already. A thread's two lines become one |

Age alone would not do. The oldest call gets its turn at any moment of its 1.6 s, so often too late. Passing over late calls would not do either: callers that began together repeat together, so for most of each period only the last winners would have time.
So in an overload a call whose turn comes with under 1 s left ends at once, if another has more (`Triage`, as elsewhere). Its repeat has all of its time, and is still the oldest. The price is more failed tries, and a long batch beside other callers may end sooner.

A guest now renews the offer of its block while its call lasts. I first meant to hold the block's name instead. But a released block counts as sent, and a held one would not, so a write that has happened might have ended `Unavailable`.

Not covered: the threads of one guest keep no age in its own line, and nothing takes room back from a slow transfer (bugs 2700 and 2099).

## 4. The rank's lock

The thread that comes from `epoll` skips a new outer door of `FairMutex`, so it waits for about two callers, not for all. Letting it skip the turnstile instead would let it starve them. The door costs each entry one more lock.
A follower that leaves with its answer also polls if nobody leads, as hundreds may be leaving in a row.

A batch now copies its values outside the lock however small they are (bug 3328). That costs it one more visit, as it does each put with `retry_for`. Measure both costs on small calls.

**Bug 3326 has no patch.** Blocking signals for a whole call holds them back for up to 2 s. A watchdog for a late leader adds wake-ups to every waiting rank, which is bug 4523. What I would try:
a caller blocks signals while it holds the lock or leads, but leads only for its first few milliseconds. After that it follows, with signals open, and the background thread drives. `abandon_own_wait` must then also know a handler that runs as the mask is lifted.

## What has and has not been run

| | State |
|---|---|
| The replay of the rule above | Run, on the simulator of f119590d |
| The cases of bugs 5703, 5704 and 5705 | Each showed its fault once at f119590d, on one crowded core |
| A syntax check of every changed or new `.cpp` file, tests too, with all four patches applied | Passed |
| A build, a link, clang-tidy, the tests of layers | **Not run** |
| Any test with any patch: new, old, the model, the seeds, the cases whose marks the patches remove | **Not run** |
| The new tests without their patch | **Not run.** The limit of 6 s in `Relief.AWeakNodeStallsNoBlockForLong` is a guess, from 12.4 s today and 2.7 s to find the rank |
| The calls that pass 2 s (bugs 115, 1541, 5711), and overload that outlasts its load (114, 116, 1060, 2211, 3061, 4523) | Not begun |

Longer messages can move the schedule of any seed, so expect tests that name seeds to need a look. Tests of weak or slow nodes that count views may now see a relief.
Then run the seeds from 6×10^15, which switch marks at random during the faults, snapshots and drains of bench seeds, and the cases on quiet cores.
