# At a rendezvous, `open` fails if rank 0 has cleared the series since it closed the last store

Rank: 3. Status: fixed. Tests: `cases.series.cleared_series_fails_next_open_at_rendezvous`.

**Found by** a model testing the fixes of series, starts and restores.

**How it showed.** Five ranks opened and closed 60 stores, and rank 0 removed the series after each. One `open` failed on all ranks with `rank 2 sees …, but rank 0 on "n0" does not`. It showed in 5 of 6 runs, 0 of 2 controls, and 0 of 4 runs before the fix of bug 3183. The promise: a program may clear its series on rank 0 before `open`.

**Cause** (read). `BootstrapMember::register_on` looks at the series once, when a rank first answers at the rendezvous. That may be the last store's rank 0, which is still closing. What it saw then goes to the next one.

**Fix.** A rank looks again after a registration that got no answer, or that of a running job.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** One more listing for each such try.
