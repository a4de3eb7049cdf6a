# Benches and the judges of safety

A model testing benches, which had not written them, read every judge of safety, searched seeds, and recorded real clients. [benches.md](benches.md) has the design, and [bench-model.md](bench-model.md) its rules.

## What was wrong

Each test was seen to fail with its cure taken out.

| Fault | Cure | Test |
|---|---|---|
| **A version was given twice.** A primary and its deputy order different writes in one place, under one version. The deputy's is acknowledged in views that a recovery gives up, and the primary's then commits. One seed in 68,000 showed it | Each ballot has versions of its own | `Takeover.ADeputyGivesNoVersion…` |
| **A deputy's answer could carry an older epoch than its value's writer had.** A successor always had a later view than any earlier writer, but a deputy needs no view. A ledger could then take a restarted rank's claim for that of one which is down. Found by reading | Rounds carry the writers' epoch | `WithRoster.ADeputysAnswers…` |
| Only a rank's log knew of an undecidable range. `recover` blamed something else, or called a list that it had shortened serving before its election | The outage counts both. `recover` asks for the missing names, then for its flag, and exits with 1. `status` says the same | `Rosters.AnOutageSays…`, `…AListThatARecovery…`, the case `undecidable_range_passes_for_recovered` |
| `status` counted a benched holder in what the job survives | It counts as no copy | `Health.ABenchedHolder…` |
| An eviction in a full store left one copy for certain, not two | It waits for a new roster | `Rosters.AnEvictionInAFullStore…` |
| A restart could replace a notary that an election waited for, and such a notary could leave | Both wait | `Rosters.NoRestartReplacesANotary…`, `…NorDoSuchNotariesLeave` |
| To a launcher, a job with an undecidable range was never repaired. So later deaths added to the same wave, until it threw the store away. No eviction happened either | No repair is awaited there | `Rosters.NoRepairOrOtherEviction…` |
| With six copies or more, three holders that were left still needed notaries. So more copies bought hardly better odds | A lineup leaves out at most two, so three always have a player | `Notaries.ThreeHolders…` |
| A job may start without nearly half of its ranks, and could then be undecidable before its first write | It begins without rosters | `Rosters.AJobThatBegins…` |

`recover --reset-lost` also resets again if an election finds a range lost only after the first reset. That has no test.

| Choice | Why |
|---|---|
| Versions by ballot, and not new versions for a stale tail | The first cure reissued the tail, but only in undecidable ranges. Elsewhere one survivor may have committed what another reissues. The ballots take half of the sequences that 40 bits allow, and a cut's check must now name it: a first try without that failed `Cut.NeedsNoMomentWithoutAFailover` |
| A bench does not make the verdict `DEGRADED` | `SAFE` begins the count of P1's failures, and P1 holds on any lineup. Among 2,000 nodes some copy is always benched |
| `recover` takes effect before it asks for the flag | The council and the other ranges need not wait for that choice |
| If every rank has died in one wave and a range is undecidable, a launcher resumes from the snapshot | It does so for any copies that `recover` could not vouch for. The other way, the job would hang until its time limit |

## Where benches need an operator, and no bench would not

Three or more holders of a range die, at most two are left, and four of its five notaries die too. That is at least seven nodes. No two nodes and no domain can do it, nor any two of four domains.
These odds are calculated, for a random 5% at one instant and disjoint sets of holders.

| Nodes; copies | Some key is lost | The same while one node is benched or suspended | Some range is undecidable | That, before three holders sufficed |
|---|---|---|---|---|
| 64; 4 | 1 in 40,000 | 1 in 8,400 | Never | The same |
| 256; 4 | 1 in 3,800 | 1 in 2,800 | 1 in 6 million | The same |
| 500; 4 | 1 in 1,600 | 1 in 1,400 | 1 in 1.3 million | The same |
| 2,000; 5 | 1 in 8,800 | 1 in 8,400 | 1 in 87,000 | The same |
| 2,000; 6 | 1 in 220,000 | 1 in 210,000 | 1 in 1.5 million | 1 in 54,000 |

So the manual's 1 in 1,000 holds. But a benched node counts as one more death, from tens of milliseconds on and not only from its suspension. Four nodes of 500 that were always benched would use up that margin, as four that were always suspended would.

## Where nothing was found

| Judge | Why it holds |
|---|---|
| Uploads | Only the view's primary has any, and a new term has none. A commit is a write, so it takes effect once |
| Cuts through failovers | A read waits for the inherited tail, and a check compares the committed log's end, in the cut's own ballot |
| Repair by margin, orphans | A deputy rewrites and frees nothing. Stripes are named by a counter of the process, and rewrites by the ballot |
| Snapshots of format 2 | They are read from cuts, by the primary or the cut's owner |
| Merged reads | A hedge joins no group, and a merged request has a number of its own |
| Drains, second tries, disputes | Each keeps three listed holders, and so a player |
| The second reading's cures | All were read, and stand. Its exemption of dropped voters' tails is taken out again |

## Seeds

Bench seeds, all fresh. A seed stops eight clocks on average.

| Build | Seeds | With holders struck during a bench | Failed |
|---|---|---|---|
| Before this reading | 68,200 | 32,452 | 44 |
| With versions by ballot | 31,000 | 14,853 | 3 |
| With cuts that name their ballot | 54,100 | 25,524 | 6 |
| With going round only while the others are prompt | 50,900 | 19,831 | 4 |
| And not in a deep overload | 30,100 | 11,636 | 1 |
| The last | 17,700 | 6,820 | 1 |

So none of these builds had 100,000. The last three differ only in when they go round, and in the checks. The fourth also passed 1,000 seeds of each other kind.
Only one failure was a wrong answer, the version above, and none was a loss. Failures of one message were taken for one kind, and at least one of each was traced.

| Failures | What it is | State |
|---|---|---|
| 25 | The check of tails counted a copy that is kept only for its cut | Mended in the check |
| 7 | The check of old values, mostly as it missed a put that began beside the first get | Mended in the check |
| 7 | All that knew of a lineup were dead, so a check took a stale survivor for a player | Mended in the checks. Two were not seen to pass on the build that failed |
| 7 | The audit took a block for lost, and its primary answered rightly from its last whole copy | Open, in the check |
| 5 | **Writes wait for good instead of ending `Full`.** Budgets were under 1 MiB. A keeper held fragments that no primary could release, as their range had lost its holders | Open. No roster was involved by then, but a deputy's replaced blocks are held too, so benches may make it likelier. Seed 5000000001270432 showed it last |
| 2 | Rewrites failed again and again in a full store | Open. One was looked at |
| 2 | Over 30 s unavailable, with no roster: a reserve behind a detour; restarts that awaited the user's word for a block | Open |
| 2 | A result or an entry was still kept at the last check. One was a late message's | Open, probably in the check |
| 1 | A deposed primary repeated the answer to a put of a key that had been erased since, and the check missed fragments | Open, in the check |

**The merged build,** 5723b075, then ran 100,000 fresh seeds from 5000000002000000, with holders struck during a bench in 38,661. Nine failed a check, and none showed a wrong answer or a loss within the promises.

| Seeds, less 5000000002000000 | What it is |
|---|---|
| 52384, 89836 | The audit took a range for lost, and the get gave the right value |
| 88464 | A deposed primary woke, and answered a put of a key that had been erased since |
| 74984 | A head is current whose stripe was dropped 5 s before. That came just after `--accept-old-values` with seven ranks dead, so it is probably an old head of the benched. It was not traced further |
| 9700, 69980 | A range does not serve after 30 s. The first looks like [bug 4301](bugs/4301-writes-wait-for-room-that-is-never-freed.md). The second was not traced |
| 7472, 56200; 51190 | Released results are still kept; the check of full copies fails after 120 s. Not traced |

## Real processes

`tests/promises/run.py 'bench*'` has six scenarios, on 12 to 30 ranks and two guests. Each fails unless `status` has counted benches and takeovers, but for the two that kill three holders.

| Scenario | Faults | Beside small calls, blocks and scans |
|---|---|---|
| `benched_sleepers` | 36 freezes of 20 to 450 ms, of one to three nodes | Long waits and snapshots |
| `benched_behind_cuts` | 30 short cuts of a key's holders, most of them one way | |
| `benched_outlive_players` | Holders are cut off and frozen. Two nodes or a domain die, and restart | |
| `benched_ensembles` | 30 freezes, and a kill during a bench | Instead a ledger, barriers, arrays and checkpoints |
| `benched_alone` | Two holders are benched, and the other three die | Only small calls, and `recover` |
| `bench_unknown` | Three holders and four notaries die | The same |

They have every check of that harness: durability, linearizability, versions, one winner, refusals, settles, waits, the 2 s bound, recovery in 30 s, one instant, and those of the ensemble calls.

81 runs over four builds, 12 of them on the last, broke no promise. They had 2,041,516 calls, 381 kills and 2,519 pauses of processes, 7,275 benches and 1,357 takeovers.
Twelve older scenarios kept theirs too. Of 555 cases of recovery, leaving, respawning, members, snapshots, series, launching, fills and noise, none that ran failed for a fault of the store; they ran before the last changes of timing.

With an election that took every holder for a player, `benched_alone` and `benched_outlive_players` broke `linearizable`, `versions` and `one_winner` in their first run.
