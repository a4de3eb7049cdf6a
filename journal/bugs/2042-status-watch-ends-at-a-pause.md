# `holdfast status --watch` and `holdfast top` exit with 1 when the job is silent for 2 s

Rank: 3. Status: open. Tests: `cases.calls.status_watch_ends_at_a_pause`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The job was only paused, as by `scontrol suspend` or a cut of the watcher's own link, and carries on. The watcher is gone from then on, so whatever reads its lines hears of no later trouble.
Promise: docs/command.md, "`--watch` repeats that until the job ends" (docs/command.md).

**Cause** (read): cli/guest.cpp, fetch_view, turns one Unavailable into an error, and read_unless_ended in cli/status.cpp lets it through. The case pauses all ranks for 5 s. The control pauses only one.
