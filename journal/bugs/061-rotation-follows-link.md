# Rotation followed a symbolic link, and destroyed an archived snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.rotation_follows_link`, `snapshot.Series.*`.

**Found by** a model testing snapshots.

**How it showed.** A new series was seeded with a link to an archived snapshot. Two saves later the archive had no manifest.

**Cause.** Rotation removed the manifest first, by a path through the link.

**Fix.** It renames the entry to a partial name instead, and then removes that, which follows no link. Rotation now also [knows whose each snapshot is](../series.md), and removes only the job's own and its ancestors.
Two leads were confirmed by reading and closed with it: a broken snapshot counted as one of those kept, and of two savers that drew one number the second failed.

**Cost.** Runs that each start empty in one directory no longer remove each other's snapshots.
