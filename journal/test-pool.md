# Pools of tests, with cores reserved by use

CI took 41 to 52 minutes on 32 cores. It compiled the library five times ([quick-build](quick-build.md)), and then ran four stages of
tests in turn. The release tests alone took 19.4 minutes with the machine 22% busy: each test of real processes reserved four cores, 612
core-minutes in all, and most of them slept.

## Options

| Option | Verdict |
|---|---|
| A reservation for each folder of cases | Estimated at 390 core-minutes. Use varies far more inside a folder than between them |
| `ctest --test-load` | Not tried. The load average lags by a minute, and most tests last seconds |
| Pinning a light case to one core | Not tried. Its processes would no longer run at once, and many cases look for races |
| **Reserve 1.5 times each test's measured mean use, in half cores** | Kept. A test that has not been measured keeps four cores, so a stale table costs only time |

`tests/schedule/measure.py` counts with `perf`, as `getrusage` misses processes that nobody waits for, such as those of a private Slurm.

| Tests of real processes, but for the demo and those that run alone | Minutes, summed | Core-minutes used | Reserved now |
|---|---|---|---|
| Release, at b9d89b05 | 157 | 62 | 140 |
| ASan | 11 | 8 | 17 |
| TSan | 12 | 13 | 23 |

These were measured on cores that builds were using too, which understates a busy test's use. A light case is not pinned. Cases that crowd
a core on purpose are marked, and keep four to themselves. The three builds' tests and conda's share one ctest, longest first.

## What went wrong

- The first schedule changed no case. ctest reads a folder's `TEST_INCLUDE_FILES` before its subfolders, and ignores properties of tests that it
  does not know yet. The schedule is now the last subfolder.
- Test programs waited for the whole command to link before they began to compile, through `add_dependencies`. Under ASan a library unit takes
  up to 224 s and a test's 133 s, so those came in series. Now only their link waits.
- clang-tidy is now the largest part of the first stage, at 54 core-minutes. It still reads each file alone, as that is what finds missing includes.

## Old faults

Most cases that fail at e3f1ec6 still fail there when they share cores. [Two of a sample did not](release-checks-0.6.0.md#do-old-faults-still-show-when-cases-share-cores), on half a core each.

## Two pools

With one pool, no whole run of CI had passed. Some failures were the product's ([lossy nodes](lossy-nodes.md)), but crowding brought those out too.
One run showed its size: single-threaded simulations took up to 2.7 times as long as in the run before, and three tests of real processes missed deadlines beside them.
I could not tell how much of that was the host's doing. Both sanitized demos pinned themselves to the first eight cores, which cases also take first.

So tests of real processes now go first, with a quarter of the cores unreserved, and the sanitized demos run alone. The deterministic tests follow.
No limit, workload or seed changed. This gives up the goal of 20 minutes, which one pool had missed too, at 25.

## Where 34 minutes go

**The goal of 20 minutes is missed.** These figures are from ctest's log of one run on 32 cores, just before e3115110, and from each test's reservation.
Builds and linters took 8.5 minutes in one run, and 4.5 in a second in the same checkout. Neither began with an empty compiler cache.

The pool of real processes took 18.7 minutes, with 24 cores to reserve:

| Tests | Count | Minutes, summed | Core-minutes reserved | Core-minutes used, by `usage.txt` | Minutes of the pool |
|---|---|---|---|---|---|
| Those that run alone | 8 | 7.5 | 181 | Mostly unmeasured | 7.5 |
| Measured | 792 | 173.7 | 167 | 78 | 7.0 |
| Unmeasured, or under a second, with four or eight cores each | 985 | 16.9 | 77 | | 3.2 |
| Gaps, and the tail, which is `users.install` | | | | | 1.0 |

The three demos are 6.6 of the 7.5 minutes: 83 s in release, 99 s under ASan and 212 s under TSan. The sanitized ones use eight cores, and leave 24 idle.

The deterministic pool took 8.9 minutes. Its 2,362 tests add up to 189 minutes, of which the simulator's under ASan are 139, against 17 in release.
One test set the pool's length: the search of 1,000 seeds under ASan ran for 531 of its 532 s. It had two threads and had reserved one core.
It now has four of each, with the same seeds. The next longest takes 408 s, so I expect the pool to take about 7 minutes. That is calculated, not measured.

| Least possible time, calculated | Minutes |
|---|---|
| Every core always busy: linters 54 core-minutes, the release library 10, real processes 79, deterministic tests 189. The other builds and the unmeasured tests come on top | Over 10.4 |
| Today's rules, with no gap: builds 4.5 to 8.5, alone 7.5, other real processes 10.2, deterministic 5.9 | 28 to 32 |

So the miss comes from the cores that stay idle to keep timed tests calm, and better packing cannot mend it.

| Option | Calculated gain, minutes | Why it was not done |
|---|---|---|
| The sanitized demos beside other tests, on eight cores that are theirs alone | 3.5 | Most tests are not pinned, so a reservation does not keep them off those cores |
| Deterministic tests on the other 24 cores during those demos | 3.9 | Real processes missed deadlines beside simulations when there was one pool |
| Measure the 985 unmeasured tests | Under 3.2 | A short test starts its whole job at once, so its mean use says little about its peak |
| Fewer seeds under ASan | Under 4.3 | It drops checks |

The first two use the same idle cores. Even with the better of them and both others, 17 to 21 minutes remain. Only a second machine for the deterministic pool
shortens CI at no cost in checks or calm, and that leaves 23 to 27.
