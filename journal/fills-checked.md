# Fills, checked from outside

A model that wrote none of [serve-first](serve-first.md) tried to break it on real processes. It found no lost write, no old value, no false "absent" and no erased key that came back.
It found five lesser faults, [1220](bugs/1220-missing-keys-fail-a-batch.md) to [1224](bugs/1224-missing-keys-hold-up-other-calls.md), and fixed the first two.

## The promises, and what checked each

The scenarios are in `tests/promises`, and their names end in `_in_a_fill`. Each job has 16 ranks and 4 copies, on links of 40 Mbit/s (200 for ensembles), so that a fill takes seconds.
Two jobs shared three cores. All 20 checks of the record ran on each, which covers P1 to P5, rising versions, settles and scans.

| Promise | Scenario | Runs | Result |
|---|---|---|---|
| A write that is acknowledged in a fill survives all old holders, and can be read | `holders_die` | 2 | Kept, also after two more deaths, pauses or departures |
| A key that a filler lacks is `Unavailable` or `Lost`. So is a scan or `erase_prefix`, and no snapshot is taken | The same | 2 | Kept |
| A reset keeps the surviving keys | The same | 2 | Kept, but see 1223 |
| A holder that missed earlier writes supplies no rows | `stale_holder` | 2 | Kept |
| Everything returns with paused or cut-off holders, and erased keys stay erased | `storm` | 6 | Kept |
| A snapshot is one instant, and `erase_prefix` erases every key | `tasks` | 2 | Kept |
| `status`, `drain`, `leave` and an exit with an error tell a filling copy from a whole one | `departures` | 2 | Kept |
| The snapshot at `close` has every write, and restores | `close` | 2 | Kept |
| Arrays are whole and outlast the sweep, tasks finish once, and steps are not mixed | `ensembles` | 2 | Kept, but see 1221 |
| Small calls stall for under 1 s, through four failures | `stalls`, `silences` | 2, 5 | Kept: no call of a healthy rank failed or took 1 s |
| Only a down range's own calls wait | `tests/cases/fills` | | Broken: 1220, 1222, 1224 |

Those 25 runs have 1,710,522 recorded calls, 96 kills and 86 pauses. A restored job's record repeats its predecessor's calls. Nine runs, one of each scenario, came after the last fix.
So did 1,500 simulated seeds, with no violation.

In one run of `tasks`, writing and reading every range took 3.2 s from the waking of the paused holders. Other runs took 0.4 and 0.7 s. That was not traced.

## The tester's own mistakes

A first round of eight runs is not counted above. Four of them failed, for these faults of the new scenarios.

| Mistake | Correction |
|---|---|
| The erases that stand for an `erase_prefix` were held to 2 s | They have the task's timeout |
| A last holder was given 20 s to hand its rows over at 8 Mbit/s | Its link is widened after 7 s |
| A snapshot was expected to end `Lost`. The manual says that it waits 60 s | It must not succeed before the reset |
| A reset was recorded as the erase of a value, also for keys that had none | An unanswered put goes before it |

## Not checked

Rows being back on the floor within 1.25 times the old time, wrong clocks, a full store, several ranks on a node, a `recover` without a council, and stalls of large calls.
Guests were tried only by hand, with no recorded history.

## Existing tests that changed since b9d89b05

| Test | Verdict |
|---|---|
| `BadLinks.AMachineThatQueuesAndDrops…` | **Eased.** Its 15% loss is gone. A new test has that loss, and expects the machine to be suspended, where it had to stay |
| `BadLinks.ANodeWhosePortIsOnlyFull…` | **Eased.** The other nodes are now slowed 15 times, so the node has half their speed, not a thirtieth |
| `sim --overload-alone` | **Eased.** Nodes at a quarter of the speed may be suspended any number of times, even if they are all nodes but one. The manual promises that fewer than half go |
| `Replaced.AWaitEndsAsClosed…` | As strict. The pause now lasts until the replacement, which the test is about |
| `RepairUnderLoad.RowsAreBack…`, `Learner.OneThatLoses…`, `Transfer.*` | As strict, or stricter |
| `sim/checks` and `sim/faults`, for fills | As strict. The audit asks the filler which keys are lost, but the durability check holds it to its part of the log |
| `living_leaver_blocks_resume_under_launch` | As strict. It deletes a mark to reach the old path, and a new case has the other |

The first two follow the new rule for slow nodes. The third excuses more than that rule does.
