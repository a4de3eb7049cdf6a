# A file system that hangs is mounted beside the snapshots, and every save hangs on it

Rank: 2. Status: fixed. Tests: `cases.snapshots.hung_mount_beside_snapshots_hangs_saves`.

**Found by** a model testing snapshots, which only suspected it. The case then showed it in release 0.7.0.

**How it showed.** With a FUSE mount whose server never answers in the snapshot directory, a save did not end.

**Cause.** The searches for a base and for the next number looked into every sibling.

**Fix.** Both first ask `statx` for what the kernel already knows of the name, and pass over links and other devices. A resume must still look, as the mount may have the newest snapshot.
