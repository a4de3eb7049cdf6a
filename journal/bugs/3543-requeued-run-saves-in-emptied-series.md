# The earlier run of a requeued job saves its old state in the series, once that is moved

Rank: 1. Status: fixed. Tests: `cases.series.requeued_run_saves_in_emptied_series`.

**Found by** a model testing the fixes for Zarr, series and `run`.

**How it showed.** A paused run was followed by two requeues, each with its own `HOLDFAST_DIR`. It woke as the series was moved to an archive, and its `close` saved its old state in the third run's series.
It showed in 4 of 4 runs, and at 1a94ae0c too, but in 0 of 1 controls and 0 of 2 runs without Slurm's variables.

**Promise.** docs/snapshots.md: a job that was taken over can never save there.

**Cause** (read). Since the fix of bug 3464, `notify_if_ousted` leaves a requeued run no notice. The series' own fence against it moves with the series. That undoes the second fix of bug 3180 for such runs.

**Fix.** Every earlier run gets its notice again. The start gives that 2 s, so bug 3464 stays fixed.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** A start beside a directory that hangs takes 2 s longer. Until that answers, the process looks for no notices of its own.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). One that has lost it saves in a folder of its own.
