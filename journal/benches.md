# Benches: a range goes on without a late holder

Benches cut the stall from a silent or frozen node to about a third, and cost a calm job nothing. They slow a [burst on busy processors](#bursts-on-busy-processors) by about a twentieth. **They are worse than before beside a node at a third of the speed, after a kill, and at the storm's worst.**
[What is left](#what-is-left) has those, and what has not been measured.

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

The [architecture](../docs/contributing/architecture/benches.md) says where each part is, and [bench-model.md](bench-model.md) has the rules that keep answers right. No clock decides an answer.

| Not built | Why |
|---|---|
| Majorities, without notaries | With 5% of 2,000 nodes dead, some range has no majority in 36% of cases, against 1 in 8,800 before. With five notaries it is about 1 in 8,000 (all calculated for the first design, whose quorums are the same) |
| Paxos on the log, with the best log adopted | The first design. It changes fills, reserves and copies, which have lost data before. Lineups leave them as they are |
| Notaries that take the writes themselves | Reads would then have to ask them too |
| Leases | Nobody can be benched until a lease ends, so the lease becomes the stall. `reads=leased` is removed for that reason |
| A copy for a follower that is beyond the kept log | The bench ends instead when the kept log is full, and the detector is told. That saves a path that would seldom run |

## Figures

Times are in ms. A stall is the longest small call of a scene.

**Real processes**, by the scoreboard on a quiet machine of 32 cores, with several scenes side by side. These are 9d7cdaa5 and 031742e1 in turns, on seeds 1 to 3. No run failed its checks.

| Scene | Before | After |
|---|---|---|
| Calm: processor time a call, µs | 740, 812, 764 | 830, 787, 748 |
| A killed node: stall | 33, 27, 19 | 33, 25, 24 |
| A silent node | 223, 235, 235 | 38, 39, **417** |
| The same with blocks and guests: small calls; blocks | 206, 219, 234; 163, 177, 55 | 46, 23, 37; 96, 115, 177 |
| Freezes: stall; p99; views | 893, 260, 248; 183, 159, 89; 35, 34, 14 | 57, 114, 69; 15, 14, 18; 0 |
| The same with blocks and guests: small calls; blocks; views | 292, 379, 261; 239, 387, 240; 20, 30, 10 | 44, 50, 46; 247, 198, 261; 5, 12, 0 |
| 48 nodes freeze: stall; p99; views | 532, 524, 589; 217, 240, 229; 285, 262, 288 | 406, 405, 369; 13, 16, 14; 45, 45, 44 |
| A node at a sixth of the speed: stall; p99 | 117, 111, 120; 16, 15, 21 | 28, 40, 44; 7, 5, 6 |
| A node stutters: small calls; blocks | 170, 172, 171; 118, 186, 186 | 140, 54, 69; 53, 70, **483** |
| A slow link: small calls; blocks | 171, 247, 295; 660, 539, 602 | 56, 83, 87; **1,919, 940**, 528 |
| A lossy link | 734, 722, 504 | 266, 273, 66 |
| A silent chassis among 512 ranks | 848 (the host took 29%), 251, 231 | 257, 239, **437** |
| A chassis returns: stall; calls of healthy ranks that fail | 912, 707, 591; 0 | **1,091**, 734, **916**; 0, **4, 20** |
| A flood of 192 writers, MB/s | 60, 60, 55 | 57, 59, 59 |
| `burst-mixed`: seconds; longest call, s | 22, 23, 20; 1.1, 1.2, 1.1 | **29, 26, 23**; 1.6, **2.07**, 1.2 |
| `burst-busy`: seconds; longest call, s | 15, 21, 14; 1.3, 1.5, 1.4 | 12, 15, 15; 1.2, **2.22, 4.73** |

The silent chassis among 16,000 simulated ranks did not end within 875 s with benches. Without them one seed of three did, with a stall of 296. [Real machines](where-the-time-goes.md#the-third-table-both-fail-on-worse-machines) had half the p99 with benches, in one pair of runs.

**Simulated**, by the scoreboard's scenes of 50 nodes of 8 ranks, on seeds 1 and 2. Where there is one figure, it is of seed 1.
The first six rows are from a build that lacked only the last two limits for deep overloads.

| Scene | Before | After |
|---|---|---|
| Calm: messages a call; p99 | 7.67; 11 | 7.67; 10 |
| Overloaded processors: stall; p99 | 76, 76; 52 | 78, 74; 51 |
| A silent node: stall | 246, 239 | 61, 75 |
| A silent chassis | 261, 255 | 120, 101 |
| Two silent holders of a range | 254, 244 | 80, 95 |
| A killed node | 28, 29 | **37, 38** |
| Freezes: stall; p99; views | 451; 151; 38 | 140; 30; 0 |
| A sixth of the speed: stall; p99; its own calls that fail | 1,035; 398; 104 | 438; 32; 19 |
| A third of the speed: stall; p99; its own p99 | 120; 44; 63 | **267**; 47; **122** |
| The storm: stall; p99; calls that fail; views | 1,107; 340; 0; 101 | **1,601**; 327; **22**; 102 |
| Stolen time: messages a call; p99; longest | 7.87; 111; 184 | 8.04; 113; **215** |
| Stolen time and a silent chassis: p99; longest | 306; 897 | 256; 457 |

Bold figures are over a tenth worse than before. The last two rows count all calls. That scene has the calm figures of [real machines](where-the-time-goes.md).
There slow answers are common, so the patience is 100 ms or more: benches add 2% to the messages, gain nothing while all is calm, and halve the longest call of a silent chassis.

[bench-safety.md](bench-safety.md) has the seeds and the records of real clients.

## What each rule gains

These are the first steps, and [the later ones](#when-to-go-round) replaced some. All are simulated, on one seed of `holdfast sim noise` with 50 nodes of 8 ranks, or on the named test. Times are in ms.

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

- **`Congestion::restraint` as the sign of a full link.** It made several tests of overload pass. But a probe of a frozen node raises the same peak, so the next freeze got no bench: 500 calls took over 100 ms instead of 10.
- **A stalled leader opens its own inquiry.** That made four more accusers for each rank. Now it only tells the watcher to be quick.
- **Whole blocks skip a benched follower.** It worked, but one block fills the kept log, and tests of slow followers lost their meaning. Blocks wait, and get the quick verdict.
- **More hedges, sooner.** Up to seven for each call reached one busy leader, and made a slow node's neighbours slow too.
- **With `--accept-old-values`, elect among the survivors as usual.** Two stale ones may differ, and a stale tail may have a version that a deputy gave to another write.
- **The wait for a round goes on across a bench.** The next answer to be read then made the second follower late by the first one's time, and it was benched too.

## When to go round

Going round helps if one partner is late and the others are prompt. If all are late it lengthens their queue, and a node that is slow but alive gets more messages than before.

The first answer was a pile of limits: a budget of benches, a credit and a fine for hedges, a test of the median, and a rule that stopped all going round for a second after two slow answers.
That rule judged a whole rank, so one slow partner ended all going round. The stall beside a node at a sixth of the speed was 1,003 ms with it and 258 without, and nine tests failed. All five are deleted, for these:

| Rule | Where |
|---|---|
| A wait is late at twice the time that all but a twentieth of the last 64 took. So going round is rare wherever slow answers are common | `flow/patience` |
| A second call is hedged only after a prompt answer | `Hedges::take` |
| A follower that lags behind the quorum twice running is benched whatever the patience, and one that answers slowly twice stays so | `Bench::review_round`, `on_answer` |

### What each step gains

All are simulated, on one seed. Times are in ms. "Slow link" is `Admission.ASlowNodeThatCarriesItsLoad…`, by the calls of 75,234 that fail, and a short scene lasts 3 or 4 s.

| Change | Measure | Before | After |
|---|---|---|---|
| The patience, at 1.5 times the slow wait, in place of the five limits | A sixth of the speed: stall. Overload: stall | 1,003; 208 | 196; 103 |
| An overtaken attempt that is answered soon counts, and calls teach the rounds' patience | Stolen time: messages a call, against 7.87 without benches | 8.65 | 8.41 |
| Twice the slow wait | The same | 8.41 | 8.06 |
| Count such an answer only within 100 ms. It is now four patiences | Freezes: stall | 267 | 145 |
| No hedge for a heavy write. The limit is now 4 KiB | A hot range: share of unknown writes | 0.5 | Under 0.01 |
| Slow followers stay benched, and lagging twice is enough | A third of the speed, short: p99 | 83 | 40 |
| Probes of the slow back off, and only prompt answers allow more hedges | Slow link | 561 | 162 |
| Remember a deputy for 3 s, and hedge at most three or four times without an answer | Slow link | 162 | 51, 82 |
| A benched primary sends origins on, and does not relay | Slow link | 82 | 29 |
| A hedged call keeps its place in the window | Slow link | 29 | 12 |
| A second call only after a prompt answer | Slow link. A silent chassis: stall | 12; 87 | 0; 119 |
| No hedge in a range that can bench nobody | The storm, short: failed calls | 224 | 23 |
| A chain that was given up early does not pause the next | Freezes: messages a call | 8.41 | 8.37 |
| No hedge beyond a patience of 210 ms | The storm, short: failed calls | 19 | 10 |
| No bench for lagging alone beyond a patience of 0.8 s | `Admission.TwoWeakMachines…` | Fails | Passes |
| No trial of the link of a node that was only starved | `StarvedMachine.IsOutWithin…` 2, which also failed on one seed in five without benches | Fails | Passes |
| No bench leaves a list in two domains with one player in either | `LastingCutAfterLosses.TheEnd…` | Fails | Passes |
| A follower keeps its staged values for the next term's tail | `Transfer.APutDoesNotFail…`: values sent again | 3 | 0 |

The last but one has a price: a range with two copies in each of two domains benches nobody. Without it, a cut link got one end benched, the other domain died, and the range was left on the one node that a dispute then had to keep.

### What failed

- **It is the hedges that harm a slow node, and not the benches.** At a third of the speed the p99 was 56 with neither, 59 with benches alone, and 478 with hedges alone. In the short storm it was 466 with neither, 369 with benches alone and 1,023 with both.
  Such a node copes only because chains and walks share its packets. Each hedge, doubt and probe is a packet of its own.
- **No origin can protect a slow node by its own patience.** In a large job that node has a tiny share of each origin's calls, so all of them are hedged. The way round must itself be cheap for it.
- **Letting a slow follower play again soon,** so that chains resume: the p99 rose from 83 to 145, as each return began the burst anew.
- **A longer least patience** (25 and 30 ms): 95.
- **A patience that jumps at one far later answer.** It helped the slow link, but the freezes then had a stall of 376 and 6 views.
- **Hedging again as soon as no hedged call is open.** A lone caller would gain, but the slow link lost 7 calls.
- **A seat that passes over a chair in a domain that is falling silent.** It gained nothing where the chair that took over was itself on the weak machine.

## Bursts on busy processors

Benches seemed to cost a fifth here. [Run at the same moment](#builds-at-the-same-moment), they cost about a twentieth, and calls pass 2 s without them too.
The first figures were of real scenes on two cores, on seeds 1 to 3, at 9d7cdaa5 and 031742e1.

| Scene | Measure | Without benches | With |
|---|---|---|---|
| `burst-mixed` | Burst, s | 22.1, 22.6, 20.3 | **29.1, 26.1, 23.3** |
| | Small calls that fail | 32, 44, 14 | **82, 70, 88** |
| | Longest call, s | 1.14, 1.20, 1.05 | 1.62, **2.07**, 1.19 |
| `burst-busy` | Burst, s | 15.3, 21.3, 14.0 | 12.2, 15.1, 15.1 |
| | Longest call, s | 1.28, 1.53, 1.42 | 1.16, **2.22, 4.73** |

Four more runs of `burst-busy`, at f23f3dda and 5723b075 side by side, had medians of 19.7 and 23.0 s, and of 27 and 32 core-seconds a GB. Their longest calls took 2.09 and **2.71 s**.

A call of over 2 s breaks a promise ([bug 4302](bugs/4302-benches-slow-a-burst-on-busy-processors.md)). `burst-busy` ran beside six large simulations, on both builds. No run had a view, so no work for each view is the cause.

Three guesses come from reading the code. None is measured: the one trial, with fourteen jobs side by side on a crowded host, ran out of time.

- **Benches go on in an overload.** `Context::meets_queues` stops hedges and stall reports at a patience of 210 ms. It does not stop a bench, an early end of a chain, or a call that passes its window.
- **The patience is slow to rise.** It needs four slow waits to grow at most fourfold. So a rank that makes three calls a second takes seconds to learn of a burst.
- **A takeover stops the range's blocks** until the primary plays again, which can take 3 s.

None of these explains a call that ends after its deadline.

The first and the third were then tried by switches, in six runs of `burst-mixed` each, while a search for seeds crowded the machine. The bursts took 34 to 39 s as they are, 32 to 46 s with no bench in an overload, and 36 to 47 s with no hedge.
Each variant had calls of over 2 s. So neither is the cure. In the one round whose counters were read, a burst had only 14 benches, which cannot explain the time. The cost of each turn is the next suspect.

### Builds at the same moment

**Runs in turns cannot show a fifth on this virtual machine.** In one such pair the burst took 20.9 s without benches and 25.0 s with them. But `perf` gave the same parity and hashing 1.5 to 1.75 times as many samples in the second run.
So the cores' own speed had changed, with no stolen time reported. A slower core also leaves less beside the small calls and heartbeats, which take half of it before the burst begins.

So three builds ran at once, each with half the scene on one core: 20 nodes of 6 ranks, with `links=192`. They changed cores in each round.
"Without" is a4cc3621 with today's size of pieces. That commit has the [larger pieces](cheaper-blocks.md#what-failed), which made my first comparison unfair.

| `burst-busy`, halved | Burst, s | Mean | Core-seconds | Thousands of packets | Small calls that fail | Longest call, s |
|---|---|---|---|---|---|---|
| Without benches | 18.4, 18.6, 19.2, 16.3, 14.4, 12.4 | 16.6 | 16.3 | 299 | 2 to 25 | 1.40 |
| With them | 18.1, 17.6, 19.6, 16.8, 15.5, 14.9 | 17.1 | 17.2 | 294 | 4 to 17 | 1.26 |
| Those, and pieces of half a window while timers usually run over 4 ms late | 17.5, 18.5, 18.2, 17.6, 15.2, 16.1 | 17.2 | 17.1 | 272 | 0 to 28 | 1.18 |

| `burst-mixed`, halved | Burst, s | Mean | Core-seconds | Thousands of packets | Small calls that fail | Longest call, s |
|---|---|---|---|---|---|---|
| Without benches | 20.4, 24.1, 32.2, 29.5, 21.8 | 25.6 | 25.2 | 512 | 1 to 70 | 1.35 |
| With them | 21.3, 24.6, 30.0, 34.1, 25.5 | 27.1 | 26.9 | 505 | 5 to 56 | 1.44 |
| Those, and idle ranges that ask the view nothing | 22.7, 24.4, 33.2, 29.2, 23.7 | 26.6 | 26.2 | 497 | 4 to 56 | 1.50 |

So benches take 3 to 6% more time, and 5 to 7% more processor time. Single rounds range from 7% less time to 20% more. The simulator's `sim-burst-busy` took 2% longer with them, on one seed, against a4cc3621 itself.

The whole `burst-busy`, in turns, took 16.7, 17.9 and 19.3 s without benches, and **21.6, 19.9** and 13.7 s with them and the change below. So it scatters too much to rule out a larger cost at that size.
Its one call over 2 s was a block's put of 2.08 s, without benches.

One round counted every turn, timer and message:

| In the burst | Without benches | With |
|---|---|---|
| Turns | 107,900 | 115,500 |
| Those that a timer of the origin was due for; one of a range | 580; 2,180 | 1,270; 3,350 |
| Benches; their messages to and from notaries | 0 | 57; 1,170 |
| Chains that were given up; answers of followers for each request | 119; 1.70 | 203; 1.88 |
| Hedges; reports of a stall | 0 | Under 3 each |
| Pieces | 13,600 | 13,800 |

No one of these has 2% of the turns. In the profile the benches' own functions had about 0.5% of the cores, and `View::serves` 0.6%, as every turn asked it for every range.
Now a range remembers that answer, and a leader that waits for nobody skips its bench. That changes no decision. Its gain is within the noise.

**The calls over 2 s are not the benches'.** On crowded cores a4cc3621 had at least 30 in one run, of up to 4.6 s, and the build with benches 13, of up to 3.3 s. All that were read were a queue's, and began 2.5 to 8 s into the burst.
Every rank then has a thread that fills and copies its block, and the queues' threads waited up to 1.1 s for a processor themselves. So they probably slept behind a starved holder of the rank's lock, which is [bug 115](bugs/115-calls-late-on-a-crowded-core.md). That was not traced.

| Not built | Why |
|---|---|
| Larger pieces | They save 8% of the packets and no time, and have harmed floods before |
| No bench and no watch for late calls while `meets_queues` | It could save about 3% of the turns, by the counts. The fault tests of weak machines are tuned close to the present rule |
| No comparison of a repeated put's bytes | `memcmp` has 3.7% of a burst, probably for its 2,600 repeats. But without it a put could commit an earlier call's bytes |
| No speed tests in a burst | Their probes and reports are about 5% of its messages, with or without benches. They are also how a weak machine is found |

The rest of the profile is flat: the kernel has 52%, and no function of ours has 1%.

## The second reading

Someone who did not write the benches read all of them for safety. These histories went wrong, and are mended.

| History | Cure | Test |
|---|---|---|
| **A lost block.** A primary orders a head that nobody else gets, and is dropped. Its successor has one round confirmed, and frees that head's fragments as orphans. The other players fail before a new lineup is in force, so the first is listed again, and commits the head over the key's old value | No orphan is freed until a lineup of the term is in force | `DroppedPlayer.NoFragment…` |
| **A lost write.** Two of three players die, and a launcher's eviction replaces the third. The view protected only voters that were not up | A voter that is up is protected too. A roster that can bench nobody ends after 30 s, so that the eviction gets its turn | `Rosters.NoEviction…` |
| Three holders die, and four notaries that have failed are released before the election. Only `--accept-old-values` then helps | Notaries are kept back while an election needs them | `Rosters.NotariesAreNotReleased…` |
| One range is lost. All its voters "may be benched", so `launch` never evicts again | A lost range is passed over, as it was before | `LostRange.…` |
| A primary awaits a former primary's cut, is outbid, and leads again. It has forgotten the cut, frees its fragments, and the snapshot must begin again | It steps up as a new primary does | `WithRoster.APrimaryThatTakesTheLeadBack…` |
| A leaver is taken for dead and dropped. It waits for the roster's end, but no roster is renewed for the dead | It waits only if all that are up may be benched | `Close.ALeaverThatIsTakenForDead…` |
| A domain loses power. Its nodes get quick or patient verdicts, as ranges happen to wait for them. The first view takes the rest for sound keepers, and a write is acknowledged on a head that is unsafe | No patience unless another node of the domain answers | `Rebuilding.AnInheritedHead…`, `PatientDetector.…AWholeDomain` |

No fault was found in these. Each has its argument, for the next reader to attack.

| Where | Why it holds |
|---|---|
| `relist_players` | It runs only in a generation without ballots, after an election that has ended the earlier ones. A dropped player has all that is committed, as nothing commits until a lineup without it is in force |
| The followers that a walk skips | The set that counts is read on the leader's board, after the get began, and the leader shows a follower as playing before any lineup has it. The rest are a quorum, and none had voted. A follower's hint only changes the order of visits |
| The pledge | Only a later round lifts it, and `Repair::plan` sends none once the council is asked. A holder that had begun a ballot does not answer the final round |
| Cuts | An outbid primary's cut passes its check only if the committed log still ends there, and only a player checks |
| The sealed save | The seal begins a generation, so an election precedes the cut, and a list that does not serve is relisted first. `Takeover.TheSaveOfASealedJob…` scripts both |
| Waits and guests | A deputy answers waits after a round, as a primary does. A hedge has its write's ID, so it takes effect once |
| A notary that restarts | Its successor is another member, whose vote no roster counts |

[bench-safety.md](bench-safety.md) has the third reading, which mended what this one left, and the checks on real processes.

## What is left

1. **Some fault tests pass with little to spare.** The 0.8 s above is one of six values that were tried against them. At 0.4 s, `HarshOverload.SuspendsNoHealthyRankBeside…` and `BadLinks.NodesThatLoseAThird…` 1 failed.
   `BadLinks.AMachineThatQueuesStays…` failed on 3 seeds of 10 in a late build, and on none without benches. The council's chair is then behind a link that is nearly full.
   A silent chassis used to stop all calls, which emptied that link. Now the benches and hedges nearly double its messages for 0.3 s, and the view comes over 500 ms after the cut.
2. **A third of the speed, and the storm.** First attempts still go through the slow node, as hop or as primary, and the way round adds to them. Origins and hops would have to shun it.
   In the storm, each new generation also begins with an election by the slow primary, even if it is benched.
3. **A killed node** costs the election's round trip, which could go with the term's first round.
4. **The targets of 60 ms** are missed in the simulator. A second late call of a rank waits for a prompt answer, which took the chassis from 87 to 119 ms. A prompt round could count as well.
5. **Trace the real runs that are worse:** one silent node in three, the silent chassis, a returning chassis, and blocks beside a slow link. Measure 16,000 simulated ranks.
6. **Let a deputy serve blocks, scans and cuts.** They wait for the view's primary, with the quick verdict. A deputy must judge orphans only after a confirmed round. The detector's patience can then grow from 470 ms to a second.
7. **Try one rule in place of the speed tests:** suspend a node that is benched for most of a period. It has not been tried, and the speed tests are all still there.

## Tests that were removed or changed

| Test | Change | Second reader's verdict |
|---|---|---|
| `lease_test`, `Race.NoRankIsPromotedWhileADeposedPrimarysLeaseLasts`, the case `paused_follower_cuts_lease_short`, the scenario `short_pauses_leased` | Removed with leases. `rounds.py` and `fills.py` drop the setting, and one case's control uses a bad `HOLDFAST_LOG` instead | Right: the mechanism is gone |
| `ballot_model`, `roster_model` | Replaced by `lineup_model` | They modelled another design. They had exhaustive searches, and this has only random ones |
| `ShortFreezes.ANodeThatFreezesNowAndThen…` | Freezes of 700 ms, not 500 | Kept. It needs a suspension, 500 ms must now cause none, and its limits are the same |
| `ShortFreezes.ABlockThatIsWritten…`, `ABlockOnFewerKeepers…` | They wait for the suspension, not for 600 ms | Kept. That only sets the scene, and the put still falls within the freeze |
| `BadLinks.AMachineThatQueuesStays…` | It allowed 330 ms more for a silent chassis | **Put back.** That was the outcome under test |
| `queues_test` | Replaced by `patience_test`, with the rule that it tested. It was never released | Not read |
| `origin_test` | Its fixture counts hedges apart from repeats, and a new test bounds them | Kept |
| The simulator's `KeptCopies` | It exempted every listing of a lineup | **Tightened:** only members that the lineup leaves out |
| Its check of tails | It looked only at listed members | **Tightened:** all but dropped voters |
| Its check of spare copies | It allowed one with a live cut | Kept: the product has always kept such a copy for its cut. |
| Its `Aftermath` | It accepts old values for ranges in doubt | Kept, as the manual now says so. It hides the first weakness above |

`Durability` counts players, and has `check_bench` and `check_lineup`. `SecondLives` knows the versions that `--accept-old-values` gives anew, and the nemesis knows of benches.
The detector's older tests are unchanged. Their job has no replication, so nothing can go round a rank, and they get the quick verdict. `PatientDetector` tests the other.
