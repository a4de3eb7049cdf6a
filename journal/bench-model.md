# The rules of the bench, and their model

[benches.md](benches.md) has the design and its figures. This entry has the rules that keep answers right, and how they are checked.

## The problem

One fact carried every change of a list: **each listed member has every acknowledged write.** So a view could drop any member, any
member could lead, a restart could replace a member if one other was up, and a reserve had all writes up to the point at which it was left off.
A bench makes all four false.

| Way to get that fact back | Verdict |
|---|---|
| Each generation's first round waits for all | A frozen node then stalls each range that a view has just changed, and elections need old lists |
| Each view that drops a member waits for a note | Every failover would depend on the notaries |
| Paxos on the log: a candidate adopts the best log of a quorum, and a roster carries votes across views | Modelled first, with 27 rules, and checked in over 500 million states and steps. Seven of the rules changed fills, reserves and copies, and an adopted log may hold blocks of 64 MiB. The history of `tests/models` has those, as `ballot_model` and `roster_model` |
| **Paxos on who has every write** | Chosen. It has 16 rules, and none touches a fill or a reserve |

## Lineups

A **lineup** names the players: holders that have every acknowledged write. It is a small view of one range, which its holders and notaries decide among themselves.
Writes go to *all* players, as they went to all holders before. So any player may lead, with today's agreement on the tail, and no log is compared or adopted.
That is Vertical Paxos, with Cheap Paxos's auxiliaries for the lineups.

A range's **roster** is the list that its last promotion made, and five notaries. Views that suspend only shrink the list, so every quorum of a later list is one of the roster.
A list that does not serve first gets the old fact back: if the newest lineup leaves a member out, the council lists that lineup's players instead.
The view is then what it would be if the benched had been suspended.

`tests/models/lineup_model` has each rule, and a short history that goes wrong without it and not with it.

| | Rule | In the product | Its test there |
|---|---|---|---|
| 1 | A lineup that leaves a member out is in force only once four notaries have it | `Lineups::awaits_notaries` | `WithRoster.AFollowerIsSkippedOnce…`, `Bench.NobodyIsSkippedWhile…` |
| 2 | And once all its players have it | `Bench::review_lineup` | `Bench.NorWhileAPlayerLacksTheLineup` |
| 3 | The players are a quorum | `Lineups::allows` | `Bench.NoWriteIsAcknowledgedOnTwoCopies`, `Quorums.SpanTwoDomains` |
| 4 | Only a level follower becomes a player | `Pipeline::is_level` | `Bench.WhatIsKept…`, and `check_lineup` in every seed |
| 5 | A new player is waited for from the moment that its lineup is issued | `Lineups::issue` | `WithRoster.APlayerOfALineupThatNever…` |
| 6 | An older lineup replaces no newer one | `KnownLineups::note` | `WithRoster.AnOlderLineup…` |
| 7 | An election hears every quorum of the roster, or two notaries | `can_elect` | `WithRoster.AnElectionHears…`, `…ALoneSurvivorNeeds…` |
| 8 | A vote ends the voter's part in earlier terms | `Range::hears` | `WithRoster.AVoteEnds…` |
| 9 | So does a notary's, which it gives only in a generation's first ballot | Its view; `Election::tick` | `WithRoster.NotariesHaveNoVote…` |
| 10 | Only a player leads | `Range::on_elected` | `Takeover.ABenchedPrimaryDoesNotLead…` |
| 11 | Nothing commits until a lineup of the leader's own term is in force | `Pipeline::matched` | `DroppedPlayer.NothingCommits…` |
| 12 | Until then, no copy changes a dropped member's rows | `Repair::tick`, `plan_new_roster` | `DroppedPlayer.NoCopyChanges…` |
| 13 | A list without ballots is whole, or is relisted | `Range::on_elected` | `Survivor.TheBenchedGiveNoOldValue…` |
| 14 | A promotion needs a whole lineup in force | `Pipeline::prepare_promotion` | Only the seeds |
| 15 | And every holder's pledge to begin no ballot | The same | `WithRoster.APromotionAwaits…`, `…AHolderBeginsNoBallot…` |
| 16 | Lineups end with their roster | `KnownLineups::on_view` | `WithRoster.LineupsEndWithTheirRoster` |

Rules 1 to 4, 8 and 10 to 15 were each taken out of the product in turn, and the last column says what then failed. So were the first four below, the walk's in its part on ballots, and the fourth in its parts on evictions and notaries.
The other tests have not been seen to fail.

These are in the product, and not in the model:

| Rule | Without it | Test |
|---|---|---|
| A follower takes only the *stable* point as proof that its log matches, not the commit point | A benched one commits an entry that a deputy has replaced | `WithRoster.ABenchedFollowerCommits…` |
| No orphan is freed until a lineup of the term is in force | A dropped player commits a head that has no fragments | `DroppedPlayer.NoFragment…` |
| A walk needs one ballot on every board, and skips only whom the leader skips | A stale get | `StaleWalk` |
| No restart replaces a voter, and none is released, while those that are up may all be benched | The last copy of a write goes, though a holder is up | `Rosters.NoRestart…`, `…FailedRanks…` |
| With `--accept-old-values`, one survivor stays listed | Copies differ | Seed 5000000000001021 found it |
| Each ballot has versions of its own | After `--accept-old-values`, a version is given twice | `Takeover.ADeputyGivesNoVersion…` |

## What became of the 27 rules

| Earlier rules | Now |
|---|---|
| Adopt the best log; compare logs by ballot; accept a ballot only with the inherited log | Gone, as only a player leads |
| Reserves of the whole roster; a reserve's proof; its rows during a copy; when a log may be given up; no bench beside a filler | Gone. A roster ends before a fill's list begins, and a follower is never beyond the kept log: the bench ends when that is full |
| Quorums go by the floor of the roster | Gone. A quorum always spans the floor of the launch, and a smaller list needs all its members |
| Notes carry their epoch, against abandoned views | Gone. A rank takes a lineup only of its own view's generation, and a rank whose view is abandoned is out of the job |
| Notaries that restart (not modelled then) | A notary is a member, chosen at a promotion. Its successor has no vote until the next roster |

## Figures

| Random search | Steps | Fault |
|---|---|---|
| 3 holders, a spare, 1 notary, 2 writes, 2 ballots, 4 views, 3 lineups | 13.0 million | None |
| 5 holders, a spare, 5 notaries, 3 writes, 3 ballots, 4 views, 4 lineups | 9.7 million | None |

With one rule left out, 400,000 runs of the first found 13 of the 16. The histories for 6, 12 and 16 were written by hand. A search of all states did not end in 40 s even for one write and one ballot, since old leaders' messages stay deliverable.

## Not modelled

Domains, the order of a log, the kept log, walks, cuts, waits, blocks' heads, recoveries, and progress. The simulator has all of those.
