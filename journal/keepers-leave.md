# How a rank that keeps fragments leaves

## The problem

The view lists who holds each range, so the council can tell whether a rank may go. It does not list who keeps which fragments. Without a further rule, five of sixteen ranks could leave
a 10+6 block unable to survive a failure, and seven could destroy it, with no crash at all.

| Option | Verdict |
|---|---|
| List keepers in the view | Every put would change it |
| A leaver waits until it keeps nothing | Each leave would rewrite its whole crew's blocks: 124 GB at 4 TB (computed), though a first leave needs none |
| A new read through the caller's usual path | That path answers only the application, and a rank that is taken for dead must be able to ask too |
| **Ask the primaries directly** | Two small messages, on links that the crew already has |

## The rules

Each primary counts its heads (`BlockCensus`), 256 in a turn, so that a large range does not delay heartbeats. The same count feeds `status`. A keeper's need is the worst of the heads that name it.

| Who asks | Goes on when every head that names the keeper is |
|---|---|
| A rank that leaves or is drained | Safe on the keepers that are up and staying |
| A rank whose program failed, after 5 s | Readable from those |
| A restart with no proof that the old process has ended | Readable from the keepers that are up |

- The count is from a view that shows the keeper leaving, and includes the log's tail. Later heads are safe without it, or they are not ordered.
- No leaver counts on another. So two that ask at once cannot each be spared because of the other.
- The primary answers after a round, as a follower's tail may have a head that it has never seen. A restart does without the round if the range does not serve, since the range may be waiting for that restart.
- A leaver asks only the ranges of which it has fragments, so that an unrelated range that is down does not hold it. It therefore stores no new fragment, which a primary with an old view might count.
- Lost blocks need nobody. A block is lost only if its keepers are proved gone, so a job that codes blocks reports every exit that a node's kernel can confirm.

A head that only a snapshot's cut still holds is not counted. If more keepers leave or die than it has parity, the snapshot takes a new cut, as it does after a failover. Holding the leavers would not cover deaths.

When all ranks have finished and the council is dead, the autosaver names every leaver that seems dead to a recovery, without asking about its fragments. That loses nothing: a rank that answers is
taken off the list, and with one that does not answer there can be no recovery, and so no save, unless it is named.

## What the simulator checks

`sim/checks/fragments` looks into every process, and counts nodes and domains with its own code.

| Check | When |
|---|---|
| No latest head of a listed member has been dropped, or lacks a confirmed fragment on a keeper that runs | At every drop, answer and view |
| A put's block would survive any promised fault, by its primary's view | When the primary sends `Ok` to another rank |
| No keeper leaves, is released or is replaced while a block needs it | As it goes |
| Every readable block is safe again, and no fragment is left that no head names | Within two minutes of healing |
| `Lost` is answered for exactly the blocks that are, and a reset erases exactly those | At the audit |

The second check failed in 110 of the first 6,001 seeds. A repeated put whose result was on record was answered as a `settle` is, which did not wait for a rewrite.

Three older checks had to learn of rewrites. A rewrite keeps its key's version but has a later place in the log, and may be under way when the job is otherwise at rest.
A leaver that stays is excused if rewrites keep failing while some rank is full, as it already was if copies are refused.

## Removing each rule

Each rule was removed in turn from the product's code. Seeds were run until about six had failed, or 300 had run. With every rule in place, none of those 300 failed.

| Without the rule that | Seeds that failed | By which check |
|---|---|---|
| A safe head outlasts any promised fault (one fragment fewer) | 8 of 29 | Unsafe put |
| An answer waits until its head is safe | 6 of 70 | Unsafe put |
| Leavers do not count | 7 of 149 | Unsafe put |
| A replaced stripe is dropped only after the commit | 12 of 16 | Fragments |
| The sweep spares puts under way | 11 of 17 | Fragments |
| It waits for the inherited tail | 6 of 235 | Fragments |
| It spares a later view's stripes | 2 of 300 | Fragments |
| A filler does not sweep | 2 of 300 | Fragments |
| Orphans are swept | 15 of 18 | Leaks |
| Names are never reused | 9 of 27 | Fragments |
| A name has only one value | 6 of 97 | Audit, and others |
| A failed gather is not a loss | 1 of 300 | Needless `Lost` |
| A restarted keeper does not count | 7 of 53 | Not safe again |
| A rewrite needs the same version | 6 of 50 | Wrong answer |
| A copy compares stripes, not only versions | 7 of 109 | Fragments |
| A leaver asks first | 6 of 258 | Needed keeper, mostly |

Those seeds missed nine rules, and a scripted test fails without each: the sweep's round, reading by name, a drop's view, a restart's question, a failed program's question,
the round, the view and the tail of the answer to a leaver, and that a leaver stores nothing new. Seeds that aim faults at these moments are still to be written.

## What the first search found

[coding.md](coding.md#what-the-seeds-find) has the later one. 27 of 20,000 fresh coded seeds failed. None had a fragment dropped too soon or leaked, an unsafe put, or a needed keeper gone.

| Seeds | Failure | Cause |
|---|---|---|
| 2 | A get answered `Lost` for a block that could be read | In the one traced, a keeper denied a fragment that was still arriving, and a gather reported that 2.7 s later. Both pass with the fix of [bug 1255](bugs/1255-old-denial-makes-block-lost.md) |
| 17 | Copies were not complete after 120 s | Not confirmed. In like seeds, copies of values of up to 3 MB were still advancing slowly |
| 6 | A rank was still suspended after 120 s | Not found. In like seeds, speed tests ran without end |
| 1 | A range did not serve | Restarts waited for proof that two keepers had died, and the simulated user did not give it |
| 1 | Overload left 4% of writes `Unknown` | Not examined |

I first took the wrong `Lost` for a fault of the check, which does not look at a head that a pending write replaces. Changing that cured neither seed, so the check is as it was.
