# Two quick tiers

The whole CI takes 45 minutes of the machine that one works on, and an edit of one file rebuilt its unit for two minutes. So changes were
tested late, and in heaps.

## The edit tier

| Way to make an edit cheap | Verdict |
|---|---|
| Add each changed file to `HOLDFAST_APART`, and keep it there | Not built. The first edit of each file still rebuilds its unit, which took 117 s |
| Precompile `context.h` | A review measured 6.5 s for one file instead of 12. Not needed to get under a minute |
| **Use `build-edit/`, where every file is compiled alone** | Kept. The linter already configures it. The first build has 842 steps instead of 167 |

| `.ci/run edit`, on 32 cores with a load average of 75 to 90; one run each | Seconds |
|---|---|
| After an edit of `src/peer/call_gate.cpp` | 25 |
| After one of `tests/sim/fill_test.cpp` | 29 |

An edit of a widely included header was not timed.

The tests are chosen by labels that come from `usage.txt`, which now has the deterministic tests too. About 200 of those 1,450 take over a second, and the rest run.
Tests are left out by a label, not picked by one, so a test that nobody has measured runs in both tiers.

Parameterized tests had their values in their names, with blanks and dumps of bytes, which broke that table. They are now named by number.

## The quick tier

It took 272 s on 32 idle cores, in one run after an edit that rebuilt three units: 119 s to install and build, 32 s for 1,541 deterministic tests, and 121 s for 1,044 tests of real processes.
That run failed one case, by a race in the case's own set-up. `launch` copies its ranks' output every 0.1 s, and the case had the job killed sooner. Three cases now await that output.

## The whole run

Deterministic tests used to run last, so their failures came after 40 minutes. They time nothing, so they now start as each build ends, beside the linters and the other builds.
They reserve the cores that they were measured to use, and the longest start first, in the sanitized build too. That replaced two lists of names.
Tests of real processes that had no row were measured, and those of over a second now share cores by the usual rule.

| One run in a fresh clone, on 32 cores | Seconds |
|---|---|
| Tools, and the release build | 57 |
| Deterministic tests, beside the linters and other builds | 91 |
| The rest of those, and the deterministic tests under ASan, which took 272 | 575 |
| 2,420 tests of real processes | 1,141 |
| In all | 1,864 |

That is 31 minutes, against 45 to 47 before, with more tests. But the compiler's cache had most of the units, so the two are not alike, and I do not know how much each change gained.
The run failed one case, whose set-up asked for the size of a file that had just been renamed.

Not done: moving pacing out of `Context`, and having tests say apart that an outcome holds and that a path ran.
