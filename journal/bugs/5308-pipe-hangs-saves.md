# Another user's named pipe hangs every save in a shared folder

Rank: 2. Status: fixed. Tests: `cases.snapshots.other_user_hangs_snapshot_in_shared_folder`, `cases.snapshots.pipe_in_series_hangs_saves`, `snapshot.NoFile.NorDoesOneThatAWriterHoldsOpen`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** A folder beside the snapshots had a pipe called `manifest`, which its owner held open. Each save blocked in a read of it for good. So did one called `origin` in a series.

**Cause.** A save read the manifest of every sibling. `open_to_read` kept a pipe from blocking the open, but not the read.

**Fix.** A save passes over other users' folders. Only a regular file is ever read in a way that blocks, which also covers a job's record.
