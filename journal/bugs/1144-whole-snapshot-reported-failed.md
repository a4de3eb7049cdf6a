# A whole snapshot was reported as failed if its directory could not be listed

Rank: 3. Status: fixed. Tests: `cases.snapshots.whole_snapshot_is_reported_failed`.

**Found by** a model testing snapshots.

**How it showed.** In a directory of mode 1733 the snapshot was in place, and the call failed.

**Cause.** The parent must be opened for reading to be synced, and that came after the rename.

**Fix.** If the parent cannot be synced, its file system is. If that fails too, the error says that the snapshot is whole but may not be durable.
