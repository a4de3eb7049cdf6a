# Two snapshots of a series get one number, and the next job resumes from the older

Rank: 1. Status: fixed. Tests: `cases.series.snapshot_with_lower_number_is_passed_over`, `cases.snapshots.equal_numbers_resume_older_snapshot`, `snapshot.Series.AProgramsNumberMustBeAboveAllThatTheSeriesHasHad`, `snapshot.Series.OfTwoSavesWithOneNumberTheJobsDrawsAnother`, `snapshot.Series.TwoSnapshotsWithTheHighestNumberAreAnErrorUnlessOneIsACopy`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** A program saved `snapshot-2` beside its job's `snapshot-000002`. The next job took whichever the directory listed first. A program's number below the job's was confirmed too, and then passed over and pruned, which a model testing the operator's tools also found.

**Cause.** Names were compared at a save, and numbers at a resume.

**Fix.** A program's number must be above all that the series has had, and every save looks for its number again before it appears. A tie at the top fails a resume, unless one is a copy of the other, and rotation removes neither. See [the decision](../snapshot-numbers.md).

**Cost.** A program that numbers snapshots in its job's own directory can now get an error.
