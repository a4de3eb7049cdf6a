# The job removes a finished snapshot, because of the name that it was given

Rank: 1. Status: fixed. Tests: `cases.snapshots.rotation_removes_prefix_snapshot_named_partial`, `snapshot.Series.AFinishedSnapshotIsNotTakenForAPartialOneByItsName`, `snapshot.Series.RotationSparesASnapshotInWhichTheUserHasSavedAnother`, `users.old_ensemble`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** The only copy of a prefix was saved as `snapshot-7.partial-cycle7`, and rotation deleted it. By reading, a resume ignored a newer whole snapshot called `run.partial-7`, and an archive that was saved inside a numbered snapshot went with that.

**Cause.** Any name with `.partial-` passed for an unfinished save, and a snapshot's folder was removed with all that it held.

**Fix.** A save refuses such a name. One that exists is unfinished only if it has a save's random suffix, or no manifest. Rotation spares a snapshot that holds a folder.

**Cost.** A program that used such a name must choose another.
