# `open_snapshot(a).snapshot(b)` wrote a valid, empty snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.copy_of_snapshot_is_empty`.

**Found by** a model testing snapshots.

**How it showed.** A job that restored the copy had no keys.

**Cause.** An opened snapshot gives a view with no ranges, so the save asked nobody.

**Fix.** The call is `InvalidArgument`, as the header promised. A manifest with no files is read as damaged, so a copy that was made before the fix is refused too.

**Cost.** None is known.
