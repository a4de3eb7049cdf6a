# A model of the bench, across changes of a list

Every call waits for all holders of its range, so one late node stalls the range until the detector and the council act. The plan is that
the holders go on without it. **None of that is built.** This entry has the design's rules, and the two models in `tests/models` that check them.

## The design within one generation

| Part | Rule |
|---|---|
| Quorum | Members of the list that meet the floor: 3 of 5, or 3 of 4 |
| Bench | If a follower is late and a quorum has answered, the primary's rounds no longer wait for it |
| Notaries | Before it skips a follower, the primary sends a note with that name to five other ranks, and waits for four. So a lone survivor can learn whether it lacks a write |
| Takeover | A follower of a late primary starts a higher ballot, gets votes from every quorum, adopts the best log, and serves |
| A new generation | Its primary holds the same election. If the holders that it cannot hear could form a quorum, it reads and seals two notaries instead |

A prototype of this much cut the stall under short freezes from 600 ms to 40 on real processes. But it never read a note, and only guessed at
promotions. `ballot_model` checks these parts, with 12 rules.

## What was only argued

Today one fact carries every change of a list: **each listed member has every acknowledged write.** So a view may drop any member, any
member may lead, a restart may replace a member if one other is up, and a reserve has all writes up to the point at which it was left off.
A bench makes all four false.

| Way to get that fact back | Verdict |
|---|---|
| Each generation's first round waits for all, and an election settles the last generation that served | Not modelled. A frozen node then stalls each range that a view has just changed, and elections need old lists |
| Each view that drops a member waits for a note | Not modelled. Every failover would depend on the notaries |
| **A roster** | Chosen |

A range's **roster** is the list that its last promotion made. Views that suspend only shrink the list, so every quorum of a later list is
a quorum of the roster. All those generations are then just ballots among fixed voters, and need no rule of their own. Only a promotion changes
the roster, and at that moment the old fact holds again.

`roster_model` checks this. Each rule has a test with a short history that goes wrong without it, and does not with it.

| | Rule | Without it | What must change |
|---|---|---|---|
| 1 | A member that a view drops keeps its log, and votes, until the next promotion | The list can be left with benched members and one copy | The view has the roster. `has_handed_over`, `ranges_of` and `safety` count it |
| 2 | An election asks whether the *roster's* unheard members could form a quorum | A benched member elects itself | |
| 3 | A note vouches only for listed members | A dropped member is in no note, and passes for up to date | |
| 4 | Every member of a new list is level when the primary asks for it | A write has too few copies | `Repair` |
| 5 | From then on, rounds wait for all of that list | The same | As for a learner today |
| 6 | First, all listed members that are up pledge to start no more ballots in this generation or an earlier one | A deputy commits without the new list | One more round before a promotion |
| 7 | A promotion lapses with its generation | The same | As today |
| 8 | A fill makes reserves of the whole roster, not just of the list | The only other copy of a write is let go | `view_lists` |
| 9 | A reserve proves that it has the entry before the filler's first, of the same ballot | A benched reserve becomes a holder with a gap | The view keeps that entry's ballot. Until a reserve returns, `lost_before` is a hope |
| 10 | A reserve keeps its rows, and what it proves by, while it is sent what it missed | Old rows have one copy | |
| 11 | A member of the roster gives its log up for a copy only if it lacks a committed entry. It still votes, with no log | A write has too few copies | `Learner` |
| 12 | Nobody is benched on a list that has a filler | By 11, a holder of old rows is emptied | |
| 13 | Quorums are judged by the floor that the roster was made under | After `recover` lowers the floor and it rises again, an election misses a write | The view keeps that floor. A lower one takes effect by a promotion |
| 14 | A restart may not replace a silent member while the roster's silent members could form a quorum | The last copy of a write is replaced, though a holder is up | `admission_of`, `holds_last_copy`, `release` |
| 15 | A note from a view that a recovery has abandoned vouches for nobody | That view's notes leave out a benched member that is now listed again | Notes carry their epoch |

Two things that may be relaxed were checked too. Notes from before the roster can be ignored, so old names block nobody. And any listed
member that is up may stand in any generation, with or without the notaries, so safety does not depend on who leads.

## Figures

| Search | States or steps | Fault |
|---|---|---|
| Ballots, all states: 3 holders, 3 notaries, 2 writes, 2 notes | 39.3 million | None |
| Ballots, random: 5 holders, 5 notaries, 3 writes, 4 notes | 38.6 million | None |
| Rosters, all states: 3 holders, a spare, 1 write, 1 election, 2 views, 1 note, 1 log given up | 8.0 million | None |
| The same with 2 writes and 1 view | 4.7 million | None |
| No spare, 1 write, 2 elections, 2 views, 2 notes, and an abandoned view | 16.7 million | None |
| Rosters, random: 3 holders, a spare, 3 writes, up to 6 elections and 6 views; 14 million runs | 392 million | None |
| 4 or 5 holders, up to 2 spares, floors of 2 and 3; 3 million runs | 94 million | None |

The suite runs smaller searches of these two, which take 4 s in all.

Random runs are a weak judge of deep faults. With one rule left out, a million runs on 3 holders found 13 of the 15, the hardest (8 and 15) after about 4 million steps.
They missed 12, and 3, which takes 4 holders. That is why each rule's test replays a fixed history. The search of all states found 14 of those histories, in up to 9 million states. Rule 10's was written by hand.

## Wrong guesses

- I first had rule 11 for reserves too. But a reserve lacks commits by design, and holds rows that only one other member has. A random run of 19 steps showed it, and another of 32 showed
  that a reserve which fails its proof must not become a filler in place of what it has. Both are rule 10.
- A pledge was for one generation, and a later pledge overwrote it. A member then stood again in the old one. Hence "or an earlier one".
- A stale leader was allowed to know of any commit that its log shared. It then emptied a member of its old roster that had become a reserve, after 38 million steps.
  A real leader cannot know that, so this was the model's fault. It does show that rule 11 must go by the sender's own commit point.
- For abandoned views I meant notes to go on naming dropped members. That fails if the abandoned view was a promotion, so rule 15 took its place.

## Not modelled

- Domains. A quorum is a count here; in the product it is whatever meets the floor.
- Thin lists, `--reset-lost`, `--accept-old-values`, and more than one abandoned view.
- Notaries that restart or are replaced. One that has lost its note must not answer a survivor, and a new set must be filled before it counts.
- Walks and boards, snapshots' cuts, waits, and blocks' heads.
- Progress. The models show that nothing wrong happens, not that a range serves again.
