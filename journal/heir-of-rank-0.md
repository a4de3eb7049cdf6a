# An heir for rank 0

## The problem

A job could start without any rank that had arrived and died, except rank 0 ([bug 425](bugs/425-death-during-open.md)). Only it knew who had arrived.
And view 0 needs every rank's site, so the others could not launch without its own, nor those of its node's other ranks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait for the launcher to restart rank 0 | As before. Many jobs have no restarts, or no spare |
| Put rank 0's site in the meeting's file | It covers a process, but not a node of eight ranks. Rewriting the file as they arrive costs every waiting rank a read |
| Invent sites for the missing ranks | Placement would trust a chassis that it does not know |
| Elect a root through the directory | Thousands of ranks would race on one file, and the winner would still lack those sites |
| Copy all registrations to a second rank | The living register again anyway, as their addresses depend on the root's networks |
| **Rank 0 names one heir, and gives it the registrations of its own node** | Chosen. They ride on the answers to the heir's polls |

## The rules

- The heir is the first rank to arrive that would restore and save what rank 0 would, from another node if there is one. Any other could start an empty store in place of a resumed one.
- It takes over when rank 0's port refuses, or its kernel is silent for 2 s. A paused rank 0 is awaited, like any paused rank.
- It publishes a meeting of its own. To the others that looks like a restart of rank 0, which they already followed.
- It gives way to any later meeting. Rank 0 at first never gave way to it, and [now begins again](#the-meeting-is-the-right-to-launch). If too few ranks are left, it waits for such a restart until the timeout, unless a launcher has reported an exit.

Safety needs no new rule: only one launch is granted the record, and an absent rank joins as a restart.

## Results

On real processes, rank 0 of six was killed; and the node of ranks 0 and 1, of twelve, lost power, after which both restarted on a spare. The others opened each time.

## What is left

- A rendezvous and an all-gather have no heir, and an heir has none. So the loss of a chassis that has both still fails the start.
- As after any start without some rank, keys that the absent hold take no writes for 10 s. Their watchers allow them that long to leave the launch, though the roster says that they never will.
- A rank that has not arrived cannot be told from a slow one.

## Second reading

"Safety needs no new rule" was wrong. It holds for the launch itself, but other code relied on rank 0 having had a part in every store. A model testing the heir found four faults, each on real processes.

| Fault | What had relied on rank 0 |
|---|---|
| Restarts started empty ([4160](bugs/4160-absent-rank-0-makes-restarts-start-empty.md)) | Its first life proved that there had been no store |
| A requeue started empty ([4161](bugs/4161-requeue-misses-series-of-heirs-store.md)) | Only it told the launcher of the series |
| It woke and took the series from the running store ([4162](bugs/4162-woken-rank-0-ousts-its-heirs-store.md)) | Its proof that the directory was free could not expire |
| A launcher called the start off 1 s after rank 0's exit. From about 2,000 ranks on, an heir polls less often than that | The launcher knew of no heir. The meeting now names it |

A third reading found that the first fix left out stores that had finished or lost their record, and that only rank 0 left a report for a launcher out of reach ([4174](bugs/4174-launcher-ignores-unsaved-store-in-its-directory.md)).

The second found no way to two stores. In 24 starts from a snapshot under `run --respawn`, rank 0 was killed or paused within 0.6 s of the last arrival, and a killed one came back within 1.5 s.
The heir launched five of them, and each start had the last one's data. That was before these fixes. After them, 36 more did too, 7 of them by the heir.

With 132 ranks on 12 hosts, the others opened within 7 s of losing rank 0 or its host, whether the heir was a collector or behind one (three runs).
A rank 0 that is cut off but still reaches the directory keeps displacing its heir. The start then waits for the cut to end, as it did before: 15.7 s for a cut of 15.
A rendezvous still has no heir: its hosts share no record, so nothing would decide between two launches.

## The meeting is the right to launch

"Rank 0 never gives way" was the root of what remained ([4162](bugs/4162-woken-rank-0-ousts-its-heirs-store.md), [4600](bugs/4600-woken-rank-0-launches-on-what-it-knew.md)).
It put its meeting back, so a meeting in place did not show that nobody else had launched. Five cases showed that, one with an empty store among restarts.

| Option | Verdict |
|---|---|
| Look at the meeting once more, later | It moves the gap. A node can hang between any look and the next write |
| Name the heir before it gets the estate, and never write the meeting again | The heir changes when a rank of another node arrives. And the record could still be won late |
| A file that the heir creates and rank 0 looks for | Nobody knows when to remove it, and it is lost with the directory's other files |
| **Write the meeting under the record's claim, and never put one back** | Chosen. `FileClaim` already evicts a paused holder, and needs no locks or links |

The rule has three parts.

- Publishing a meeting, updating it and writing a launch's record all take the one claim. The last two look at the meeting while they hold it.
- A rank that finds its meeting gone forgets its registrations. Rank 0 publishes a new one, with a new secret, and an heir becomes a member.
- A claim in the series is ended only if it was listed before a look that found the meeting in place.

So either the record comes before the next meeting, whose rank sees it before it chooses anything, or it is refused.

It has a price. An heir now gives way up to its record, and no longer only while it gathers.
And a rank 0 that begins again needs every rank to register again, so one that had arrived and then died must be restarted. Its heir needed that too, but for rank 0's node.
A rank 0 that is cut off displaces its heir once, and the start still waits for the cut to end.

Rank 0 of six was then hung at each of the 48 file operations from the last arrival to its record. It woke either between its heir's claim and record, or after the heir's store had died and lost its record. None of the 96 runs showed a fault.
By reading, the look at the record had seemed needless, as ranks that are ready wait for rank 0. That was wrong: the heir took over at those points too, in all but two runs.
