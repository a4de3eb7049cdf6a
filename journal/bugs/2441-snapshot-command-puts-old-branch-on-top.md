# `holdfast snapshot` saves a job from an old snapshot on top of a newer run's

Rank: 1. Status: fixed. Tests: `cases.series.snapshot_command_puts_old_branch_on_top`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** An analysis is restored from day 1 of a forecast, whose day 2 then closes well. `holdfast snapshot` saves the analysis in the shell's `HOLDFAST_SNAPSHOT_DIR`, and the forecast's next run has day 1, in 4 of 4 runs and 0 of 3 controls. The promise: a job resumes from its own newest data.

**Cause.** The rest of bug 2361. `refuse_anothers_series` asks only whether the job's source lies in the series, and not whether another store has saved there since. It also refuses, wrongly, a source that is named with a final slash or by a link; both worked at 1a94ae0c.

**Fix.** The series' newest snapshot must be the job's own, or its source, by ID.

**Cost.** None.
