# A guest without a rank never ends `Closed` if the finished job's directory is renamed or emptied

Rank: 3. Status: fixed. Tests: `cases.guests.guest_misses_end_if_directory_is_emptied`, `cases.guests.guest_misses_end_if_directory_is_moved`.

**Found by** a model testing the fix of bug 710.

**How it showed.** 12 s after the job had closed, the guest still got `Unavailable`, in 3 of 3 runs with the directory renamed, in one with it emptied, and at 1a94ae0c. Both controls passed, which remove it.
The manual says that a guest's calls end `Closed` once the job has finished.

**Cause.** `has_been_removed` sees only a count of links of 0. The record was read by its path, and not through the directory that the guest holds.

**Fix.** Where the path has no record, the guest reads the one in the directory that it holds, wherever that now is. If that has had none for the 4 s in which a running job restores it, and every rank that the guest knows refuses, the job has ended.
A file system that is away gives an error or the old record, and so proves nothing. Both cases fail before and pass after.

**Cost.** As after a removal, a guest that all known ranks refuse is closed if the directory of a paused job is emptied.
