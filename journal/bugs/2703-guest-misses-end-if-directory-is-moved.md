# A guest without a rank never ends `Closed` if the finished job's directory is renamed or emptied

Rank: 3. Status: open. Tests: `cases.guests.guest_misses_end_if_directory_is_moved`.

**Found by** a model testing the fix of bug 710.

**How it showed.** 12 s after the job had closed, the guest still got `Unavailable`, in 3 of 3 runs with the directory renamed, in one with it emptied, and at 1a94ae0c. Both controls passed, which remove it.
The manual says that a guest's calls end `Closed` once the job has finished.

**Cause** (read). `has_been_removed` sees only a count of links of 0. The record is read by its path, and not through the directory that the guest holds.
