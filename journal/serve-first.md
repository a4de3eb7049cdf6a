# Serve first, and copy afterwards

This also says what a holder, a round and a commit mean once blocks are erasure-coded and gets walk past the holders, as all three change the same rules.

## The problem

A range that was left on under three nodes served nothing until it had been copied whole. So the stall grew with the data.

| Job | Stall |
|---|---|
| 256 ranks on 16 machines, 250 MB a rank, two crashes | 33.2 s for an eighth of all keys, which broke promise 5 |
| 40 ranks with 5 copies on 1 Gbit/s, three crashes; 105 MB and 1.05 GB a rank | 2.3 s and 18.7 s |
| 24 ranks on 0.2 Gbit/s, 100 MB a rank, two crashes | 16.5 s |

Each copy ran at the links' limit, so tuning could not help. At 2,000 nodes, a third of random 5% failures take this path.

## What a holder, a round and a commit mean

Every copy of a range is described by **the part of the log whose writes it has**. The view records that.

| Member | Has the writes | In rounds | Answers |
|---|---|---|---|
| Holder | All | Yes | Any key, if it is the primary |
| Filler | From `first` on | Yes | Only keys stored or erased since `first`, and only if no holder is up |
| Reserve | From `first` to `last` | No | Nothing |

The holders and fillers are the range's **list**. Two parts add up only if they leave no gap (`Reserve::extends`).

- A **round** goes to the whole list. It shows that no later generation has served.
- A **commit** means that the entry is on the whole list, and the list spans the floor. It says nothing about older rows.
- A **holder** is a member that has every committed row. Only holders count as copies in `status`. A member may go only if the others have its writes.

| | With coded blocks | With the walking get |
|---|---|---|
| Holder | Has every row, but a block's row is only its head. Fragments are on keepers, which the view does not list, so a fill moves only heads | Its node may mirror any key, and "not found" |
| Filler | Has the heads written since `first`. As a primary it must **drop no fragment**, since a name that it does not know may belong to a head that it lacks. Nor may it tell a leaver that it can be spared | It must be visited like a holder, as it can carry on alone. As a primary it mirrors only the keys that `Replica::knows` |
| Reserve | Its heads can become current again, so the same rule protects their fragments | It is not visited. It can serve only through a member of the list that has adopted a later view |
| Round | Unchanged. Keepers are not in it | A walk visits `RangeState::list()`. A member that is joining is a learner, and closes the mirror as any learner does |
| Commit | Needs the head on the list; the answer also needs safe fragments | Unchanged |
| `Lost` | Is the primary's answer for one key after a round (`Outcome::is_lost`), or a log entry for a write. Too few fragments are a second reason for the same answer | Never mirrored |

## The options

Only the last one in each group was built.

| Question | Option | Verdict |
|---|---|---|
| Who takes new writes? | The survivors alone | Acknowledges writes below the floor |
| | More copies | With 5, three crashes still do it, and it costs a quarter more memory |
| | Learners that the view does not name | Saves one view, about 20 ms. But if the survivors die, nobody knows that the learners have acknowledged writes, and a returning holder serves old values |
| | The council picks fillers in the view that suspends | Saves the same view. A filler is then listed before it has the tail and the records, and the council knows nothing of its room |
| | **The primary joins them, and the council lists them** | It is the existing copy without the rows, and the existing promotion |
| What may a filler answer? | Also the rows that the fill has brought so far | Saves some keys if all holders die. But the fillers would know different keys, so `Lost` and a reset would have to ask them all, and a stale table could not be reused |
| | **Only what the log has written** | The view alone says who knows most |
| How do a reserve's rows come back? | The filler pulls them under its own | A second kind of copy, in the other direction, and the keys wait for all the data |
| | **The filler copies its recent keys to the reserve** | The existing copy of changes. It takes as long as the writes that were missed, and the reserve is then the primary |
| Where do fillers go in the view? | In `holders`, with a flag | Any reader of that list that forgot the flag would count a copy that is not there |
| | **In a list of their own** | Most that forget it count too few. The pipeline is the exception, as the first simulated seeds showed |

## The rules, and why each is needed

`tests/models/fill_model.cpp` tries every order of writes, pauses, crashes, joins, finished and unfinished copies, and resets, for one key, four members and a floor of two.
The test allows two writes and three faults, which makes 5.5 million states. One run with four faults, of any member, had 35 million states and took 99 s. Neither found a fault. Members 0 and 1 begin as the holders.

| Without the rule | A shortest counterexample |
|---|---|
| Writes need the floor | Pause 0; put; wake 0: a wrong answer |
| Fillers take every write | Pause 0; join 2; put; pause 1; join 3: the put cannot be read |
| Fillers get the tail | The same kind |
| Fillers answer only recent keys | Pause 0; join 2; pause 1; join 3: "not found" for an old key |
| Erased keys are recent | An erase at a filler cannot be read |
| The longest log leads | A filler leads while a holder is up, and old keys cannot be read |
| A copy is no longer than its source | A filler's learner passes for a holder |
| The unlisted become reserves | Pause 0; join 2; crash 1: lost after one crash |
| Reserves leave no gap | Pause 0; join 2; wake 0; put; pause 2; join 0: an old value |
| Reserves apply their tail | Put; pause 1; join 2; pause 0; wake 1; join 1: the put is gone |
| The list applies the log up to its fillers | Ten steps; see [bug 1001](bugs/1001-filler-listed-for-entries-it-lacked.md) |
| `Lost` needs proof | Pause 0; pause 1: lost with no crash |
| A reset drops the other rows | A row from an unfinished fill comes back |

The model gives a view to all members at once, and has no diverging tails, eras, domains or leavers. The simulator covers those: its durability check holds fillers and
reserves to their parts of the log after every answer and view, and half of its seeds aim faults at ranges that are being filled.

## What the simulator found

| Fault | Fix |
|---|---|
| The pipeline still went to the holders only. Half of all seeds failed the new check | It goes to the list |
| A filler was listed for entries that it lacked ([1001](bugs/1001-filler-listed-for-entries-it-lacked.md)) | Places in the view count as committed |
| Every member of a range with no holder counted as a last copy, which blocked a needed restart ([1002](bugs/1002-filler-taken-for-a-last-copy.md)) | One rule for all three kinds of member |
| A lost page held up a filler's rounds ([1003](bugs/1003-page-holds-up-a-fillers-rounds.md)) | Its rows take the bulk lane |

## Results

Real processes in network namespaces: 12 nodes of 0.2 Gbit/s in four chassis, on six cores that a search of seeds shared. Each rank makes 67 small calls a second,
and one on a value of 100 KB every two seconds. A stall is the longest that any call took, repeats included. In these tables no call of the new build failed, and no answer was wrong.

| 24 ranks, 4 copies, two holders killed | Stall, s | Rows on three nodes again, s | Failed small calls |
|---|---|---|---|
| 50 MB a rank, before; three runs in turn | 8.5, 9.1, 8.9 | 8.8, 9.3, 9.0 | 3,777 to 4,085 |
| The same, now | 0.17, 0.44, 0.16 | 8.6, 9.3, 8.9 | 0 |

| One run each, unless two are given | Stall, s | Rows on three nodes again, s |
|---|---|---|
| 10 MB a rank | 0.35 | 1.8 |
| 100 MB a rank | 0.15, 0.31 | 16.8 |
| 40 MB, three holders of four killed | 0.18 | 26.7 |
| 40 MB, a chassis and a node lose power | 0.29 | 7.0 |
| 12 ranks, a million small keys in each range | 0.19 | 7.5 |

Ten times the data fitted the machine only with 12 ranks and 3 copies, where one failure takes a range below the floor.

| Stall, s | 10 MB a rank | 100 MB | 1 GB |
|---|---|---|---|
| A node loses power | 0.28 | 0.29 | 0.26 |
| A node is killed | 0.05 | 0.09 | 0.28 |

The range served 20 to 30 ms after the suspension in all six. The last figure is detection: a killed process of 3 GB closes its sockets late, and is suspended for silence.

| Simulated | Before | Now |
|---|---|---|
| 4,000 ranks, 1 TB, 25 Gbit/s, 5% lose power: every key is usable after | 1.80 s | 0.45 s |
| `holdfast sim repair`, three seeds, no load: keys are back; rows are on the floor | 6.8; 6.8 | 0.02; 6.8 |
| A flood of 0.85 times the capacity | 7.5 to 8.2; the same | 0.13 to 0.27; 7.6 to 8.1 |
| 4.7 times | 7.6 to 7.9; the same | 0.14 to 0.24; 7.9 to 8.1 |

It costs 72 bytes for each range in each rank's view, which is 1.2 MB at 16,000 ranks (computed). Holders that were only paused must now be sent what they missed.

## With coding, and with more data

Measured again at b48d02a9, on the same 12 nodes, but on four cores that builds kept full. Whole copies have values of 100 KB. Those are never coded, so the coded runs have blocks of 1 MB, as 7+5,
and each rank calls on one every 20 s. A cell is the longest stall of any call, in seconds, of one run unless more are given. No call failed, and no answer was wrong.

| Two nodes that hold one key are killed | Ranks | Whole copies | Coded |
|---|---|---|---|
| 10 MB a range | 24 | 0.14 | 0.29 |
| 100 MB | 24 | 0.28, 0.31, 0.32 | 0.28, 0.35, 0.33 |
| 100 MB, at b9d89b05 | 24 | 16.7, 16.7, 16.7, with over 8,000 errors each | |
| 100 MB | 12 | 0.31 | 0.23 |
| 1 GB | 12 | 0.32 | 0.36 |
| A million small keys in each range that is struck | 24 | 0.34 | 0.34 |
| 100 MB, and three of its four holders are killed | 24 | 0.42 | 0.60 |
| 100 MB, and a chassis and a node lose power instead | 24 | 0.38 | 0.39 |

24 ranks with 1 GB each would have taken 96 GB. Even with 12, the run with whole copies had 1 GB only in the four ranges that were struck, which is 4 GB on each of their holders.
Most of each stall is detection: on busy cores a killed process closes its sockets late, and is suspended for silence after about 0.25 s.

| Seconds until old data is back on the floor; 24 ranks with 100 MB | b9d89b05 | Whole copies | Coded |
|---|---|---|---|
| Two nodes are killed; three runs in turn | 16.9, 16.9, 17.0 | 17.6, 17.9, 17.8 | 1.9, 2.5, 1.9 |
| A chassis and a node lose power | | 17.6 | **77** |
| Three nodes are killed | | Not awaited | Over 60 |

For coded blocks that means heads on three nodes, and no block that two more nodes or a chassis could take. Two dead keepers leave the blocks that safe, so only heads must move.

**Beyond that, coding misses the aim of 1.25 times.** With a chassis and a node gone, each block had one fragment to spare. All blocks must then be rewritten, where only a third of the whole copies were urgent.
That takes about 44 s at the links' limit (computed). At that commit rewrites also waited 30 s for silent keepers unless no fragment was to spare, which a fill never does.
One run without that wait took 45.5 s, which is still 2.6 times as long as with whole copies.

## What was missed at first: heavy calls on a full link

[calls-beside-a-fill.md](calls-beside-a-fill.md) has the causes and the present rules.

Calls of 1 KiB or more still yield to a fill, so they can wait for seconds while it takes the whole link. Small calls had no error in these three runs, and stalled for 0.32 s at most.

| 40 MB a rank, on 0.2 Gbit/s | Longest wait of a heavy call, s |
|---|---|
| 100 KB, ten a second on each rank | 6.8 |
| 1 MB, one in 2 s; before it was 7.1, with 35 errors against 2 | 2.5 |
| 4 MB, one in 20 s | 4.1 |

Some of that is a real conflict: rows are to be on the floor within 1.25 times the links' limit, which leaves calls a fifth of the link. But the last two rows ask for less, by my estimate.
None of these cured it, so none was kept. The runs are few and noisy.

| Tried | 1 MB | 4 MB | Simulated floods: rows on the floor, s (limit 8.5) |
|---|---|---|---|
| Calls may save up 2 s of their share | 7.6 | 9.3 | 7.7 to 8.1 |
| 8 s | 0.6 | 2.5 | The same |
| 2 s, and the debt is kept in bytes, as the copy's rate is at first underestimated | 2.8, 2.6 | 10.1 | 7.9 to 8.3 |
| The same with 4 s | 4.2, 2.0 | 4.3 | 8.0 to 9.0 |
| A fill's pulls take turns with other blocks, instead of going first | 5.0, 2.6 | 0.9, 6.1 | Not run |
| That, 4 s, and no call adds over 0.5 s to the debt | 1.1, 0.5 | 1.6, 10.3 | 7.9 to 8.1 |
| Turns, and no rests at all | 0.6, 4.7 | 0.8, 1.9 | Not run. A real flood of 1 MB calls took 12.8 s, against 9.4 before |

I had guessed that the rests were the whole cause. The last row shows that they are not; the rest of it has not been found.

## Against the aims

At default settings and at 6ea51082, on the same 12 nodes and three cores of a busy machine, one run each. A stall is the longest of any call, in seconds. Values of 100 KB stay whole, and those of 1 MB are coded.
No call failed, and no answer was wrong.

| Measure | Aim | Values of 100 KB | Of 1 MB | Verdict |
|---|---|---|---|---|
| The script that first showed 16.5 s | Under 1 | 0.28 | | Met |
| Two holders killed, 24 ranks: 10 and 100 MB a rank | Within 0.2 | 0.07, 0.13 | 0.26, 0.35 | Met |
| 12 ranks: 10 MB, 100 MB, 1 GB | Within 0.2 of the second | 0.05, 0.15, 0.29 | **0.10**, 0.35, 0.29 | One is 0.25 shorter (1) |
| All holders but one are killed | Under 1 | 0.30 | 0.55 | Met |
| A chassis and a node are silent | Under 1 | 0.28 | 0.33 | Met |
| A million small keys in a range, 12 ranks | Under 1 | 0.13 | | Met |
| Errors on healthy ranks' small calls | None | 0 | 0 | Met |
| Seconds until old data is on the floor, after two kills | 1.25 times the earlier 16.9 | 17.1 | 1.2 | Met |
| After a chassis and a node | About 21 | 17.6 | **45.2** | Missed with coding (2) |
| Second and third failures at every point of a fill | Right histories | `sim.Fill.SecondAndThirdFailuresAtEveryStepLoseNothing`; [real runs](fills-checked.md) at drawn moments | | Met |
| No loss, wrong answer or hang | 200,000 seeds | No loss or wrong answer in 260,000, of which 79% struck a fill. **One range stopped** | | [Bug 1853](bugs/1853-silence-during-forced-drain.md). See [the final count](seeds-0.6.0.md#counts) |
| Promise 5 assumes nothing of links and copies | | [The clause is gone](../docs/guarantees.md#what-they-assume) | | Met |

1. Each of those runs had under ten calls on blocks, and one of them took the 0.35 s. Small calls stalled for 0.07, 0.10 and 0.29 s. Earlier runs traced that growth to detection, as a larger process takes longer to die.
2. All blocks must be rewritten, at the links' limit, as [above](#with-coding-and-with-more-data). After three kills it took 61.5 s.

Blocks of 4 and 8 MB [can still take over 1 s](calls-beside-a-fill.md) beside a fill on such links. **On many busy machines the aim of 1 s is missed:** small calls [stalled for 1.57 s at 4,096 ranks, and 6.7 s at 16,000](full-job.md).

## What went

- A range that does not serve never sends rows, so copies no longer join the log early for that case.
- Urgent pages had one smoothed size, so that all ranges came back together. None waits for its copy now.
- A second choice of list without the leavers. `meets_floor` now accepts any list whose staying members meet the lowered floor, so adding members always suffices.

I expected urgent copies to lose their precedence too. They keep it, as it is what holds the time below the floor to 1.25 times the links' limit in a flood.
The wait of up to 5 s when more ranks are silent than one domain and 5% stays for the rows. A join dials too, but keys are down until it is made, so it waits 0.5 s at most.
What that costs in a congested job has not been measured.
