# `holdfast status --watch` and `holdfast top` exit with 1 when the job is silent for 2 s

Rank: 3. Status: fixed. Tests: `cases.calls.status_watch_ends_at_a_pause`, `cases.snapshots.command_succeeds_for_unsaved_job`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The job was only paused, as by `scontrol suspend` or a cut of the watcher's own link, and carries on. The watcher is gone from then on, so whatever reads its lines hears of no later trouble.
Promise: docs/command.md, "`--watch` repeats that until the job ends" (docs/command.md).

**Cause,** at 1a94ae0c, confirmed by the fix: cli/guest.cpp, fetch_view, turns one Unavailable into an error, and read_unless_ended in cli/status.cpp lets it through. The case pauses all ranks for 5 s. The control pauses only one.

**Fix.** A watch says once on stderr that no rank answers, and asks again. At the job's end it exits with 3 unless the last snapshot is proved whole. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** A watch of a job whose remote nodes have all vanished waits until it is interrupted.
