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
