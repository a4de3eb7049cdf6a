# CI on eight cores

## The problem

CI moved from 32 cores to 8, with 32 GiB. The script started four builds and the linters at once, which took 31 GB within three minutes. Its parts, run one after another on a busy machine, came to about three hours:

| Part | Core-minutes |
|---|---|
| The release build; ASan; TSan; conda | 43; 73; 22; 12 |
| The linters, on the whole tree | 129 |
| Deterministic tests; the same under ASan | 24; over 139 |
| Tests of real processes: used; reserved | 154; about 370 |

## Options

| Question | Options | Chosen |
|---|---|---|
| What leaves CI | Lighten the heavy tests; run the sanitizers on a sample; move both to a tier for 32 cores | The tier. No test's limits, workload or seed change |
| Which tests go there | All that reserve over a core-minute on two cores or more, which a prototype did; a list | The list. The rule moved 47 tests, about 20 of which look for a loss, a wrong answer or a hang. And a test would leave CI unseen whenever it was measured again |
| clang-tidy | Changed sources; also every source that includes a changed header | Changed sources, and one reader of each changed header. One header of the protocol is included by hundreds of sources. The wide tier reads the whole tree |
| Compilers | One a core; as many as the memory has 3 GB for | The lesser, in every script that builds. A cgroup's limit counts |
| conda's jobs | After the other tests, as in the prototype; among them | Among them, as before. Their tests of Zarr use one core for minutes, and a model that checked the split found that they had lost their time limit |

The pool of real processes now reserves all 8 cores, not three quarters. The tests use about half of what they reserve.

## What it costs

A pass of `.ci/run` says less than it did. The sanitizers, and 27 tests of overload, run only when somebody runs `.ci/run wide`.

## Building for several people on eight cores

A unit of the library takes 170 s alone, and most fixes touch a header that all units include. With five people's builds under one lock, each waited 7 to 17 minutes.

| Tried | Result |
|---|---|
| Builds at a low priority | Worse. Beside tests they got 30% of a core each, and one held the lock for 694 s |
| `-O1` for private builds | A unit still took over 120 s |
| `-O0` for the command and the tests | A build of those took 72 s, where one unit takes 110 s at `-O3` |
| Merge what passes a syntax check, and build once for all | Seven minutes for everybody, twice, and both compiled at the first try. Do this from the start |

## The wide tier's first whole run

It took 41 minutes on 32 cores at 61db9387, beside a search of 20,000 seeds: 7 for the builds, 7 for clang-tidy, 13 for the deterministic tests under ASan, 8 for the wide tests, and 6 for 1,024 tests of real processes under sanitizers.
That machine has `arp_ignore=1`, and [`chaos` now starts there](bugs/5600-chaos-needs-lax-arp.md).

No sanitizer reported anything, and no wide test failed. It found nine files that clang-tidy refused, and three deterministic tests that failed, all in that day's new code.

Its second run, at 65c67ed8, failed one test, for [a regression](bugs/5009-returning-chassis-starves-survivors-again.md) that the first had missed by chance.

`.ci/run` took 46 minutes at that commit, with the release build done before: 4.5 for the deterministic tests beside conda's build, 4 for the linters, and 37 for 1,920 tests of real processes. A cold build adds about 7.
One new case failed, [whose program was wrong](bugs/5215-store-outage-gives-members-up.md).
The last ten minutes go to about 870 tests of a second or less. Those under a second have no row in `usage.txt`, and so reserve four cores each. Giving them rows is the next saving.

## Tests that failed now and then

| Case | Cause | Since, beside builds and other tests on 32 cores |
|---|---|---|
| `thin.job_waits_for_thin_rank_that_never_opens` | Bug 5404 | 50 of 50 passed |
| `links.cut_between_followers_fails_large_puts` | Not found anew. Its put needs 0.97 s, and a caller that keeps pausing ends its calls at 1 s. That is [the open part of bug 4620](bugs/README.md#open) | 50 of 50 passed |

The 220 new or changed cases that need neither Zarr nor PyTorch, nor over 100 s, then ran three times each, and none failed.
