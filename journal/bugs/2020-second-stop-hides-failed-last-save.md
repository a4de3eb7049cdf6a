# `holdfast serve --stop` exits with 0, in silence, for a job that has closed without its last snapshot

Rank: 1. Status: open. Tests: `cases.snapshots.second_stop_hides_failed_last_save`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The first `--stop` fails as it should. A script that repeats it (`until holdfast serve --stop; do ...`), or an operator who mends the disk and tries again, is then told that all is well. So is one whose job was closed by SIGTERM before `--stop` ran. The next job starts from the older snapshot.
Promise: docs/command.md, "`serve --stop` ... closes the job, and fails if its last snapshot does".

**Cause** (read, and the two runs agree): stop_servers in cli/serve.cpp learns the job's plan only from a live view. For a finished job `before` is null, and check_last_snapshot returns at `if (!view ...)`. The job's record does not say whether the last save failed. Control: the file system stays, so the last snapshot is saved.
