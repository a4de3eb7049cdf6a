# One `serve --stop` also stopped the script's next job

Rank: 2. Status: fixed. Tests: `cases.snapshots.one_stop_ends_the_next_job_too`.

**Found by** a model that tried to break the fix of [bug 464](464-stop-during-start.md). That fix caused it, and was never released.

**How it showed.** A script ran `serve` twice in turn. One stop, from a host that shared only the directory, ended both.

**Cause.** The command left its note in every round, for whichever job was on record. While it tried to attach, the first job finished and the second began.

**Fix.** It picks its job once, leaves one note, and asks only whether that job has finished.

**Cost.** None.
