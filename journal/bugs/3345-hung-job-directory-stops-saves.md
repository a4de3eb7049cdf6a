# While the job's directory hangs, the job stops saving to a healthy disk

Rank: 3. Status: fixed. Tests: `cases.snapshots.hung_job_directory_stops_saves`.

**Found by** a model testing the operator's tools.

**How it showed.** `HOLDFAST_DIR` hung, and `HOLDFAST_SNAPSHOT_DIR` was on a file system that worked. A job that saves every second saved once more, and then not for 20 s, in 3 of 3 runs and at 1a94ae0c too, but not in the control. In one other run the last snapshot was whole, but no `close` had returned 40 s later. The promise: the job saves every `HOLDFAST_SNAPSHOT_EVERY` seconds.

**Cause** (read, not proved by a fix). `Autosaver` calls the event log directly, which appends to a file in the job's directory. So the attempt never ends once it logs "saved". The deputy would stop at its own first line, before it saves. The rank's loop posts its lines to a background thread instead.

**Fix.** The saver's lines go to the log on a thread of their own. That was not enough: since the fix of bug 3180, the fence looks for notices in the job's directory. It now gives that look 2 s.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** A short thread for each check of the fence. While `HOLDFAST_DIR` takes longer, a notice is missed, which adds to what is left of bug 3180.

**Later.** One rule has replaced part of this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). No save looks in `HOLDFAST_DIR` for a notice now.
