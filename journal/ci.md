# Fitting CI on two cores

CI builds the project three times (release, ASan with UBSan, TSan) and lints it. It has to end in
90 minutes on two cores, and the first version spent about 140 CPU-minutes before any test ran.
The figures below are single runs on a busy 32-core machine, so they are rough.

| Tried | Result | Kept |
|---|---|---|
| Precompiled headers | 0.2 to 3 s off files of 5 to 19 s: the time goes into templates and code generation, not parsing | No |
| clang-tidy 22 for 14, as it skips system headers | A command's file 32 s to 6 s, a test 16 s to 6 s; 17 CPU-minutes in all | Yes |
| One file a folder for the sanitizers | TSan 20 to 9 CPU-minutes. ASan 43 to 21, counting that it also drops the deterministic suites | Under 8 cores |
| ccache | A fresh clone has nothing to reuse | No |

Merging files has a price. A dozen share private names with a neighbour and have to stay apart.
Most such clashes fail to compile, but one did not: `topology.cpp` picked up another file's
`short_name`, which returns a string and not a view, and ASan reported a use after scope that the
real build does not have. So the release build is never merged, nor is any build on a large machine.

On two cores the release tests took 7 minutes, and the real-process tests 7 under ASan and 10 under
TSan. The whole script has not been timed there; its parts add up to about 70 minutes.

## Builds beside timed tests

[installing.md](installing.md) moved the linters and the other builds beside the tests, in the idle scheduling class. They now run beside the release build,
and end before any timed test begins. Where the kernel groups tasks by session (`sched_autogroup_enabled`), an idle task yields only
within its session, and the Python tests give each job a session of its own. We saw no test fail of this; it was taken out before the first whole run.
For the same reason pip's build keeps to the four cores that its test reserves.

The first run of every stage after a day of many changes found:

| Found by | Fault | Cause |
|---|---|---|
| Compiling each file alone | Two tests did not build | Includes that a neighbour supplied in the merged builds used while developing |
| A node cut off for 33 s, in release and under TSan | Results came after 3.2, 4.8 and 6.4 s | [A submit held back errors](callers-under-load.md#errors-that-wait-to-be-collected) |
| `ulimit -v` set just after `open` | 8 of 20 runs failed on a busy machine | [A late heap, and a copy made by the test](refused-memory.md#a-limit-that-comes-while-a-thread-starts) |

## Tests that starved each other

Under sanitizers, on a machine with six times more runnable threads than cores, four chaos tests
saw calls of 2 to 3 s. Their limit stays at 2 s. Each now reserves 8 cores in ctest, and the demo
and the pip build, which use every core, run alone.

One test failed by chance, and was right to: a link forgot its backoff when a refusal was noticed late.

## Back under 45 minutes

With a case for each bug, a whole run on 32 cores took 52 minutes. Much of that was idle cores.

| Idle while | Change |
|---|---|
| The demo ran alone, for 259 s under TSan and 135 s under ASan | There it gets 8 cores, beside other tests. So it has 16 ranks and not 64, and only the chaos tests put several ranks on a node under sanitizers. On 4 cores it passed four runs of four |
| The longest simulations ran, which a new build starts last | They start first |
| The ASan build, which those wait for, had shared the machine with the linters | The linters run at the lowest priority |

ctest's `PROCESSOR_AFFINITY` was tried first, and did nothing with Debian's CMake. The demo kept its 64 ranks and starved the tests beside it, so the test now calls `taskset`.

Compiling the tests with `-O1` saved only a fifth to a third of their time, in three files. That was not done.

A run from a fresh clone then took 2,661 s, which left no room for more cases. Slurm's cases mostly sleep, but two on the same cores would disturb each other's timing. So each gets two cores of its own, not four.
On two cores, all 99 ended as on four, in one run each.

[test-pool.md](test-pool.md#where-34-minutes-go) continues this, with where the time goes now and the least that it could be.
