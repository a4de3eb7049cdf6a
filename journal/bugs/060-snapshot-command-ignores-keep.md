# `holdfast snapshot` pruned a job that keeps 10 snapshots down to 2

Rank: 1. Status: fixed. Tests: `cases.snapshots.snapshot_command_ignores_keep`.

**Found by** a model testing snapshots.

**How it showed.** An operator's shell lacked `HOLDFAST_SNAPSHOT_KEEP`, and the command removed snapshots without a word.

**Cause.** Only `launch` noted the job's number, in a file.

**Fix.** The view carries the job's series and its number to keep, and the command asks for it. The file is gone.

**Cost.** None is known.
