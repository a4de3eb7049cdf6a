# Rank 0 of a requeued job never returns from `open` if the earlier run's directory hangs

Rank: 3. Status: fixed. Tests: `cases.series.requeued_job_hangs_on_earlier_runs_directory`.

**Found by** a model testing the fixes of series, starts and restores.

**How it showed.** A job was killed and requeued with another `HOLDFAST_DIR`, while calls on the first one hung. Two ranks resumed, and rank 0 stayed in `open` beyond `HOLDFAST_TIMEOUT`. It showed in 3 of 3 runs, 0 of 2 controls, and 0 of 2 runs before the second fix of bug 3180. At 1a94ae0c no rank resumed (one run). The promise: each run carries on from the last.

**Cause** (read). `notify_if_ousted` reads the directory of every earlier tenant. `refuse_if_held` leaves that of a superseded run alone, as the requeue has ended it.

**Fix.** At first a run that a requeue had ended got no notice, which caused bug 3543. Now the start gives each notice 2 s.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). No start leaves a notice now.
