# If rank 0 left, failed or was cut off while the others closed, there was no last snapshot and no error

Rank: 1. Status: fixed. Tests: `cases.snapshots.saver_leaves_no_last_snapshot`, `cases.snapshots.saver_leaves_no_last_snapshot_as_others_close`, `cases.snapshots.sigterm_during_short_cut`, `membership.LastSnapshot.*`.

**Found by** a model testing snapshots, and a model testing the operator's tools.

**How it showed.** Five ranks waited in `close`, and rank 0 raised an exception. All five closed well, and nothing was saved.

**Cause.** Only the lowest open rank's own process held the job open for the save. The council knew nothing of it.

**Fix.** [The last snapshot is part of closing](../last-snapshot.md). The view does not close until a rank has reported on the save, and whichever rank is lowest makes it.

**Cost.** A job whose ranks all exit without `close`, or with an error, now saves too, and its exit waits for that.

**What a later tester found in the fix.** Ranks that failed after too many others had died took 125 s to exit, against 3 s before, as the last save waited twice for a range that could never serve.
It now fails at once if a range is lost, or has only dead holders while every rank is leaving (`users.snapshots`, `TooBrokenToSave`).
