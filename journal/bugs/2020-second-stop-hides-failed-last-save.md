# `holdfast serve --stop` exits with 0, in silence, for a job that has closed without its last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.second_stop_hides_failed_last_save`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The first `--stop` fails as it should. A script that repeats it (`until holdfast serve --stop; do ...`), or an operator who mends the disk and tries again, is then told that all is well. So is one whose job was closed by SIGTERM before `--stop` ran. The next job starts from the older snapshot.
Promise: docs/command.md, "`serve --stop` ... closes the job, and fails if its last snapshot does".

**Cause,** at 1a94ae0c, confirmed by the fix: stop_servers in cli/serve.cpp learns the job's plan only from a live view. For a finished job `before` is null, and check_last_snapshot returns at `if (!view ...)`. The job's record does not say whether the last save failed. Control: the file system stays, so the last snapshot is saved.

**Fix.** The record keeps the failure and its reason, so every later `--stop` gives the same answer. It also lists which of the 16 jobs before it ended unsaved, as a script may start the next at once. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** Two fields in `holdfast.job`. The last release's record is still read.
