# Open bugs as tests, and checks that excused too much

## One way to expect a failure

An outside check left 124 scripts, each of which shows one bug on real processes. They had to run in CI without blocking it, and without ever passing for the wrong reason.

| Option | Verdict |
|---|---|
| ctest's `WILL_FAIL` | It takes any failure for the bug, also a set-up that failed, and reports the test as passed |
| A list of open cases in one file | Several people remove neighbouring lines at once, and every merge conflicts |
| A comment in the script, read by one runner | Chosen. An open bug shows as skipped, and a marked case that passes fails, so a fix must remove its mark |

Python exits with 1 after an exception, which is also the scripts' code for "the fault showed". The runner turns that into 2. It also gives each case four cores of its own,
since several crowd the last cores that they may use, and would all have chosen the same.

In the first run, side by side, 3 of the cases that were expected to fail did not: their faults depend on timing. They got the weaker mark. All the cases together
took 2,792 s, or about six minutes on 32 cores.

## The checks of `tests/promises`

| Check | Allowed | Now |
|---|---|---|
| A wait of over 2 s | 2 s beyond its timeout | 0.4 s: a guest's 0.3, and 0.1 to wake the caller |
| Memory | 384 MiB beyond the budget | The manual's 200 MiB and a tenth of the budget, with the workload's own values counted in. It is capped at the old figure, as a model that checked this change saw that it had become looser for large budgets |
| Which keys a reset may lose | Those that the store called lost | Those whose holders, asked before the fault, were all killed |

With these, e3f1ec6 kept 87 of the 88 scenarios (seed 1, on three cores). `starved_queues` had calls of 2.6 s, which is a known bug. So the slack had hidden nothing at that seed.

## A case that failed now and then

`guest_never_reconnects_after_reject` once reported a wait that still slept, though its own output had `okwoke b'42'`. Two threads had printed at once. With the bug the wait never woke, so the race
could not show before the fix. Each line is now one write.
