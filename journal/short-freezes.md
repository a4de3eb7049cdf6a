# A short freeze is not a fault

## The problem

A model testing noise froze each of 48 nodes for 50 to 500 ms every 10 s. Nothing was lost, yet the job sent 10 GB for 1 GB of data.
Freezes of 1 s kept a snapshot from ever ending. There were five causes.

1. A node that fell silent twice in 20 s stayed out for twice the time in between.
2. Such a return, like that of a slow node, cost about twelve trials, each of which fills a link for 0.1 s: 25 MB at 1 Gbit/s.
3. Three suspended keepers in a crew had all its blocks rewritten, though they ran. So had any block that was put while a keeper was out.
4. Two freezes within 2 s passed for a slow node.
5. Only a primary kept a snapshot's cut, so every failover threw all files away.

## The rules

| Rule | Where |
|---|---|
| Silence says nothing of speed, so it costs no speed test. A rank waits only if it relapses within 10 s (0.5 s, doubling), or has stalled for over a tenth of the time since its return | `lifecycle/readmission` |
| A stall adds ten times its length to a probation, and no longer begins it anew. A round that spans the rank's own stall is no queue | The same |
| A suspended keeper sends an inventory every second. While those come, rewrites count its rows, for up to four repair delays. No write does. A keeper that is out for a cut link, lost large packets between two nodes or heavy loss is not counted | `replication/rewrites_needs`, `coding/keeper_inventory` |
| A block that has all its parity is widened only once half of its primary's room is used | `Rewrites::gain_from` |
| One examiner tests a slow node. If that is the rank which found it slow, one good trial is enough | `lifecycle/proof`, `detector/speed_test` |
| Two late answers, with a prompt one after a stall, make no suspect | `SpeedTest::end_survey` |
| The rank that took a cut keeps it in any role, and saves it. The primary passes polls on to it, and keeps the fragments that the cut may need | `replication/cuts`, `cut_reader`, `Ranges::refer_to_owner` |
| The asker waits for a suspended owner as long as the save has taken so far, up to 30 s | `snapshot/collector` |

The proof of a keeper is that the same process still lists its fragments, and renounces damaged ones. That is all that is known of a keeper that is up, too.

## What each change gains

These are single runs of real processes on three cores, each node in its own network namespace. Simulations or compilers often shared the cores.
"Extra" is what the network carried beyond an estimate of the load's own bytes, so it can be a little below zero. Each row adds to those above it.
Old and new were not timed alternately, and the old has one run.

**48 nodes, 1 GB, 1 Gbit/s, each frozen for 50 to 500 ms every 10 s, for 40 s.** Figures are for seeds 1, 2 and 3 of the freezes.

| Build | Extra, MB | Repaired, MB | Blocks rewritten | Seconds out |
|---|---|---|---|---|
| 3d83c52e | –, 8,404, – | –, 2,162, – | Not counted | –, 243, – |
| Short probations with no test, present keepers, and no widening by one row | –, 51, – | –, 10, – | Not counted | –, 34, – |
| Stalls of a tenth keep a node out; one examiner | 654, 293, 306 | 1, 6, 6 | 1, 4, 4 | 38, 83, 37 |
| No widening of any block that has its parity | 779 and 704, 522, 89 | 1, 2, 2 | 0, 0, 0 | 35 and 55, 34, 43 |
| Up to three late answers are excused. It fails a test: see below | 43, 77, – | 1, 7, – | Not counted | 21, 59, – |
| **Up to two are excused** | 92, –, – | 1, –, – | Not counted | 19, –, – |

The rest of "repaired" is small keys and manifests. No call failed, and no answer was wrong. The longest stall, which includes a caller's own freeze, was 0.7 to 1.3 s, against 0.8 s.
The first three changes were built together, so their separate gains on this load are not known. An earlier trial of a short probation alone gave 6,669 MB, and 699 MB repaired.

**16 nodes and 0.3 GB.** Each cell has extra and repaired megabytes.

| Build | Three nodes stop for 170 ms in every 500 | Three links fall from 200 to 40 Mbit/s for 33 s | Two nodes are cut off for 1 s in every 4 |
|---|---|---|---|
| 3d83c52e | 3,430; 717 | 1,969; 650 | 1,976; 46 |
| The first three changes | 2,746; 626 | | |
| Keepers count even if their places were given away | 1,418; 32 | 279; 0, with only one node suspended | 37; 8 |
| One examiner | 446; 29 | 318; 31 | |
| Nearly the last build | 428; 2 | | −5; 1 |

The flapping nodes are now suspended 14 times, against 8. The longest stall of other callers was 1.05 s in one run and 0.27 s in the other, against 0.30 s.

**Snapshots**, on 16 nodes with slow disks.

| Build | A freeze of 1 s every 2.6 s; calm 10.5 s | One every 0.9 s, under writes of blocks; calm 7.8 s |
|---|---|---|
| 3d83c52e | Never ended, in the earlier report | Not run |
| The owner must lead again | 10.5 s | Not ended after 27 s |
| **The owner saves in any role** | 11.6 s | 16.8, 14.1 and 13.7 s, each one instant |

**Size.** The detector, with `readmission` and `proof`, went from 4,464 lines and 123 named constants to 4,418 and 121. All of `src` grew by 257 lines, mostly for snapshots.

## What failed

- **"No probation unless it relapses within 10 s"** let a node that pauses for 2.5 s in every 12.5 return each time. `Detector.ANodeThatKeepsPausingStaysOutUntilItStops` showed that. The share of time stalled tells the two apart.
- **Counting only keepers that keep their places.** The council gives a slow node's places away when a second must go, so stuttering nodes still cost 626 MB.
- **An owner that must lead again** (commit "Keep a snapshot's cut through its primary's suspension"). Its writer waited, and repair held back any rank that would have led in its place.
  That passed the first load and 20 simulated seeds, but not overlapping freezes. By reading, a fill or a listed holder's return then gives the range to another rank. It also kept ranges short of a copy.
- **One examiner** at first kept a healthy node out for good in 4 of 1,900 simulated seeds (51, 784, and 228 and 294 of the coded ones). In seed 51 the connection's window grew so slowly that trials stopped at a gain of under a tenth.
  There the second examiner had hidden that, as its stream showed in the same link's counters. A return's trials now go on while they gain anything.
- **Excusing three late answers** made a lossy node take 5.2 s to leave, against a limit of 5 (`AmongQueues`).

These were weighed on paper only.

| Option | Why not |
|---|---|
| Every holder keeps the cut | It holds old values for all copies, and a holder that was out at the cut still lacks it |
| Take a new cut, and write only the differences | It needs another file format, and still a quiet moment, though a shorter one |
| A node that knows that it stutters takes no speed test | One freeze would let a node with a slow link back in. With one examiner it would save only one trial |

## Tests

New: `sim.ShortFreezes`, `KeptOutKeepers`, `FrozenCut`, `CutUnderFreezes` and `ABlockOnFewerKeepers`; two of `replication.CutsTest`; two of `snapshot.Save`; and `cases.snapshots.constant_freezes_starve_or_tear_snapshot`.
With the new rules turned off, the first four suites failed, but for two tests of behaviour that has not changed. The others were not seen to fail, except the case, on the first design.

**One test was changed.** `Rebuilding.OneDeadKeeperMovesNothingAndASecondDoes` demanded that a block of an empty store goes from 8+6 back to 10+6 within 5 s of two restarts.
It now demands six parity rows and no second rewrite. `ABlockOnFewerKeepers` demands 10+6 once room matters. Reverting "Widen a block that has all its parity only once room matters" restores the old test, and costs 1 to 4 blocks in each run above.

| Build | Ran | Result |
|---|---|---|
| The last | `AmongQueues`, `SlowNodes`, lossy and stuttering `Stragglers`, the lossy `BadLinks`; seeds 1 to 600 | Passed |
| Before "Take two freezes for no sign of a slow node" | `sim_test` without `FollowedLog`; the tests of `membership`, `replication`, `snapshot`, `peer` and `layers`; those of `bootstrap` for networks | Passed, with the changed test |
| The same | `short_freezes_rewrite_all_blocks` and `short_freezes_starve_snapshot`, once each | Passed |
| The same | All cases of `links` and `coding`, and 30 of `snapshots`, six at a time | 85 passed, 9 were skipped by their marks, and 1 failed |
| Before the commit on widening too | Seeds 1 to 1,000, and 600 coded ones | Passed |
| One commit earlier | The new case; 300 combined seeds and 300 full ones | Passed |
| With the spare's fix | `cut_link_stops_restart_on_routed_spare`, once | Passed |

The failure was `coding/two_busy_nodes_stop_repair_of_blocks`, whose 200 processes shared three cores with five cases and three simulations. Alone it passed, once. It was not compared with 3d83c52e under such crowding.

## Second reading

A model that had not written this read it against the sealed emergency save, and found [bug 4020](bugs/4020-former-primary-loses-row-of-its-cut.md): a former primary could lose a row of its cut.
It found no way for a suspended keeper to count towards an acknowledgement, as only `Rewrites` asks whether one is present.
[A cut through failovers](cut-through-failovers.md) has the tests that it added, and how taking a cut ceased to need a quiet moment.

The changed test is as strict on safety, and stricter on traffic. It is weaker on room, which is the change itself: no test demands any more that an empty store widens a block after restarts.

The three cases of freezes and of the spare then passed three runs of three, as did `constant_freezes_starve_or_tear_snapshot`.
These are the [scoreboard](scoreboard.md)'s figures, on four cores that compilers shared. No healthy caller's call failed. The builds did not take turns: 0.6.0's are the medians that are recorded there.

| Scene | Extra, MB | At 0.6.0 | Repaired, MB | At 0.6.0 | Longest stall of small calls, ms |
|---|---|---|---|---|---|
| `freezes-48`, seeds 1 to 3 | 86, 8, 35 | 4,348 | 2.9, 1.4, 1.7 | 1,859 | 534, 764, 600 |
| `stutter`, one run | 228 | 540 | 0.2 | 56 | 171 |
| `slow-link`, one run | 59 | 196 | 0.2 | 55 | 205 |

The target of 500 MB is met. That of no repair at all is not: a returning holder is still sent the small keys that it has missed. Rewritten blocks were not counted apart, but fit in those 3 MB.

## What is left

**Goals that are missed**

1. A node that was out as slow still costs a trial that fills a link for 0.1 s, and more if its examiner has not measured it before. While it is slow it is tried every 1.5 s. Pacing the trial at the rate that would pass could end that on a mended link.
   On paper it saves at most 60% of one trial, as a node passes at 40% of its peers' rate, and nothing while the link is slow. It was not built.
2. Finding a slow node costs two trials of healthy links for each rank that suspects it. That is probably most of a stuttering node's 228 MB. A node that stalls on an idle link needs no control.
   But a survey counts a stall only from 200 ms on, so one of 170 ms looks like a queue, and telling them apart would be one more rule.
3. The detector has not become one table of paths. The excuse for two freezes is one more special case.
4. `coding/two_busy_nodes_stop_repair_of_blocks` has not been compared with 3d83c52e under crowding.

**Limits of the design**

5. A snapshot begins again if an owner dies, or is suspended for too long though it goes on writing. So it does if a later primary runs short of memory, as that gives way without the cut's patience, or is not polled within 1.6 s and frees a block.
6. A release reaches only the primary. A former one keeps its cut, and its table, for 30 s after the last poll, unless memory is short.
7. `status` counts only keepers that are up, so it shows blocks as unsafe while rewrites wait. That is left: `SAFE` should not rest on a node that the job has put out.
8. Widening looks only at the primary's room, and every 30 s. Nearly full stores were tried in the simulator only.

## A slow machine that came back unmended

`BadLinks.AMachineThatCannotCarryItsLoadLeavesOnce` failed with 2 of 15 seeds. In one, the examiner let a node return because its trial carried three times the bytes with which it had failed.
But that port was short of packets, and had failed under small calls, so any trial carried far more bytes. Both rates now count a packet at its most cost.
In the other seed, one noisy trial read 132 MB/s on a port that carries 90, and the best of several trials counts. That is left.
