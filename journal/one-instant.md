# A snapshot as one instant

This supersedes "Saving" in [snapshots.md](snapshots.md), which held that a snapshot need not be one instant.

[short-freezes.md](short-freezes.md) has since let a cut outlast a change of primary, and [cut-through-failovers.md](cut-through-failovers.md) lets one be taken during it.

## The problem

It needs to be. A program puts a result and then marks its task done. With each range saved at its own moment, a snapshot
can have the mark and lack the result, and the restored job waits for ever. In `tests/users/test_snapshots.py` two writers count up
through 24 keys in turn; at b7aa303 its first run failed, with steps `1 1 1 1 1 0 0 0 1 0 …`.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not, or why |
|---|---|
| Colour each call with the last cut that its origin knows, and hold nothing | It follows only causes that pass through the store. Ranks also talk by MPI and by files |
| Cut at a wall-clock time | Safety would rest on clocks, which nothing else in the store does |
| Put the cut in the view | It spreads fast, but the answers must still be gathered, and each attempt costs the whole job two views |
| A marker in each log, so that every holder keeps the cut | A new primary could finish the old one's file. But each rank would keep old values for all its copies, which can double its memory, and a learner would still lack them |
| **Read every range twice, and hold commits in between** | If no range changed between its reads, all were as read at one instant. Both are ordinary confirmed reads, so safety needs no new rule, and the hold only makes success likely |

- **Commits are held, not ordering.** Writes are still ordered and shipped, and commit at once on release. In the primary it is one condition.
- **Only the primary keeps old rows**, and only those that its file has yet to reach. A row stored after the cut is known by its version, so new keys cost
  nothing. The worst case is one more copy of one range, a fifth or a quarter of a rank's data.
- **A primary that changes before its file is complete costs a new cut.** The snapshot still ends whole, at a later instant. That is the price of the row above.
- **A pass without a hold goes first.** A range that is down then delays only the snapshot.

Two races were found on paper. A late repeat of an earlier attempt's check could confirm a later attempt too soon, so both reads carry the attempt's number.
A late repeat of the first read could make a second cut of that name on a new primary, so every page carries its cut's version, and the asker compares.

## Figures

| | Both passes | How |
|---|---|---|
| 256 ranks with hops, at Tidewater's peak rate | 1.7 ms | Simulated: `sim_test --gtest_filter='Cut.*'` |
| 16,000 ranks, 750,000 calls a second | 99 ms, at the first attempt | The same with `--gtest_also_run_disabled_tests` |

No write is held for longer than that. On 8 real ranks on two shared cores, with 160,000 keys and two writers, through 40 snapshots in a row, the slowest put took 44 and 51 ms,
against 49 and 46 ms at b7aa303: making a page costs more than the hold. A snapshot took 0.15 s against 0.11 s, but the new build was `-O1` and the old a release.

### A fixed hold

The hold at first doubled after 7 failed attempts and after 15, for fear that a slow job could otherwise never save. That broke the limit of 250 ms just when the job was in trouble, so it was removed.

| | Doubling | Fixed at 200 ms |
|---|---|---|
| Simulated: a node pauses in the first pass, up to attempt 81. Slowest write to a range that is not on it | 799 ms | 199 ms |
| 16 real ranks, 1,718 snapshots through 30 pauses of a node. Slowest of 79,255 such puts | | 200 ms; 23 ms with no snapshots |
| 32 real ranks overloaded on three cores (median call over 200 ms, 3 to 4% refused). Time for a snapshot | 1.8 to 11 s, 8 of 8 | 2.4 to 20 s, 7 of 7 |

The fear looked wrong there, as the hold itself empties the queues of callers that wait for their answers. **It was right.** The independent check stopped 8 nodes for 70 ms of every 100, as a quota does:
that job served its calls, and never saved, where b7aa303 took 0.7 s. On 2,048 real ranks, too, some call takes over 200 ms in every second.

No design avoids this. Ranks also talk outside the store, so a range that has been cut may acknowledge no write until the slowest range has been cut as well. A job that cannot save loses its run
at the time limit, which is worse than a held write. So the hold is 200 ms until four attempts in a row have each taken longer, which no single failover causes. Then it is twice the
quickest of them, up to 1.3 s, which is as long as a write can wait and still commit.

## The last snapshot

It must hold all that any rank wrote before `close`, yet ranks leave once the job has closed. So the lowest rank that is still open keeps its own
`close` back until the view shows all others finished, saves, and then closes. The protocol is unchanged. If that rank dies while saving, the job closes
without the snapshot, and `close` says so on one rank. A first version waited for ever when the council was dead, as no view could then show the others finished.

## A full store

Several primaries spend one follower's room at once, so a full store is a little over the limit for writes, and its snapshot did not fit that limit. A restore may now
use the whole budget. Such a job starts with less room for repair, as the job that saved it had.

## Still weak

- A job whose primaries change more often than a snapshot takes cannot save. It gives up after 32 cuts.
- Old rows are outside the figure that `status` shows for memory.
- The seed search takes no snapshots. The cut is checked by a model test of its pages, and on real processes through a kill. In one longer run, 513 snapshots
  through 13 kills and 11 suspensions were each one instant.
