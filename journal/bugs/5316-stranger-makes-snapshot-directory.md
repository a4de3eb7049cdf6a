# Another user makes the snapshot directory first, and can then replace its snapshots

Rank: 2. Status: fixed. Tests: `cases.snapshots.other_user_makes_snapshot_directory_first`.

**Found by** a model testing snapshots, which only suspected it. The case then showed it in release 0.7.0.

**How it showed.** In a directory that all may write in, a job saved its only snapshot in a folder that a stranger had made.

**Cause.** Nobody checked the directory's owner.

**Fix.** `open` refuses a directory that any user could have made there, unless it belongs to this user, to root, to the parent's owner or to a group of this user. Refusing every other owner would stop a colleague from carrying a series on.

**Cost.** Colleagues who share such a directory must give it to a common group.
