# `holdfast snapshot` saves a job that has no series into another's, which then resumes from it

Rank: 1. Status: fixed. Tests: `cases.series.snapshot_command_saves_in_live_series`.

**Found by** a model testing the operator's tools.

**How it showed.** The shell had the `HOLDFAST_SNAPSHOT_DIR` of a running job. `holdfast snapshot --dir SCRATCH` succeeded. The first job was killed, and its next run opened with the scratch job's data, in 3 of 3 runs and 0 of 2 controls. A second store is to be kept out while one saves there.

**Cause.** `save_in_series` in `cli/data_commands.cpp` falls back on the shell's variable, and does not ask who the series' tenant is. The fix of bug 66 covers only jobs with a series of their own.

**Fix.** A job without a series is saved into one that has a tenant only if it was restored from there, and that tenant no longer answers.

**Cost.** A new refusal.
