# A cut through failovers

## The problem

A cut is [one instant](one-instant.md) if no range changes between its two reads. A change of generation in between spoilt that in two ways.
A new primary lacked the cut, and so could not check it. And any primary commits the tail that it inherits, which is where held writes waited.
So an attempt needed a moment in which no node in the job froze or returned, and such moments get rarer with every node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Take only the spoilt ranges again | All others must then be checked again, and that pass has its own failovers |
| Hold writes by a view, as the seal does | Successors would know of it. But each attempt costs the job two views, and the council must end the hold of an asker that dies |
| Let a successor hold its inherited tail | It cannot tell whether its predecessor has acknowledged that. Telling it would change the rule that reads rest on |
| Order writes, but do not ship them | A primary that stays would carry versions of the old generation past a later cut |
| **Keep writes out of the log, tell the followers, and check where the log ends** | Chosen. Holding a write before it is ordered is only a delay, so replication needs no new rule |

The hold begins when `kCut` arrives, so the round that confirms that read also empties the tail and tells the followers. The check names the cut's version.
Any primary whose committed log ends there confirms it. The owner keeps its rows from the moment that it steps down, though it never hears of that check.
The hold on commits remains, for a read under a lease, which is answered before its round.

## Figures

**Simulated.** Each node freezes for 50 to 500 ms about every 10 s, and each range takes ten writes a second. The hold is 1.3 s, and there is one seed (`sim_test --gtest_filter='Cut.*NeedsNo*'`).

| Attempts that succeed | 160 nodes | 800 nodes |
|---|---|---|
| None of the three rules | 2 of 6 | 0 of 8 |
| Without holding writes out of the log | 2 of 6 | |
| Without telling the followers | 2 of 6 | |
| Without a successor's check | 2 of 6 | |
| **All three** | 6 of 6 | 8 of 8 |

So no rule gains anything by itself. For each success the test checks that no write in the cut began after one outside it was acknowledged.

**Real processes.** 64 ranks on four shared cores each freeze for 50 to 500 ms about every 5 s, under nine writers. Snapshots of a small store follow each other for 45 s. Each build has one run.

| Build | Saves | Seconds for each |
|---|---|---|
| Before | 3 | 7.6, 18.7, 14.0 |
| After | 11 | 4.0, 0.3, 3.3, 1.6, 12.9, 17.8, and five of 0.1 to 0.6 |

Each was one instant. The last five came in one spell of 1.5 s, and were probably luck. A calm job's cut costs what it did: 1.8 ms on 256 simulated ranks, and 199 ms for the slowest write when an attempt fails.

## What is left

- By reading, the slow saves spend their time on getting to the long hold: that takes four slow attempts in a row, each with a rest of 2 s. This keeps one failover from holding writes for over 200 ms.
- In such a job a snapshot holds all writes until the slowest range has answered twice, for up to 1.3 s ([bug 79](bugs/079-snapshot-gives-up-or-holds-long.md)).
- More than 800 nodes were not tried. Views come more slowly there, and the two passes must still fit in 1.3 s.

## Checks of what a cut contains

The seeds from 4×10^15 now note a range's rows when it is cut, read the cut from its owner in any role, and compare every key and version.
In 2,400 seeds, 939 had a former primary read a cut, and 78 had a successor check one. None differed. Those seeds were not run with [bug 4020](bugs/4020-former-primary-loses-row-of-its-cut.md) put back.

`EmergencySave.HasThemThoughItsCutsOutliveTheirPrimaries` freezes the owners of a sealed store's cuts. In 400 simulated jobs every acknowledged write was saved.

## Second reading

A model testing cuts found no fault in them. By reading:

- A successor's check proves that nothing was committed since the cut, as only a reset or `recover` takes commits back. A reset changes `born`, which the check compares. `recover` goes back only once the holders are dead, and the owner's cut with them.
- A held write cannot outlive the seal. That raises every generation, which drops the primary and its queues.
- A held block keeps its ticket for room and its hold on its fragments, so a burst waits at its origins.

On 16 real processes, twelve writers counted through values of 10 bytes to 1.5 MB and read each back, while two commands saved over and over for 50 s. About three times a second a node froze for 50 to 900 ms.
In four runs each snapshot was one instant, and no answer was wrong. Figures were kept of two, in both of which the longest put took 1.67 s.
In one, 42 saves took 0.3 to 20 s, and 3 of 14,621 puts failed. The other shared its cores with tests: 28 saves took 0.5 to 14 s, and 58 of 6,223 puts failed.
Another 401 seeds from 4×10^15 passed. `SlowSnapshots` has its old pace and limits, and checks more.
