# While servers still loaded a large snapshot, `serve --stop` exited with 0 before the last one

Rank: 3. Status: fixed. Tests: `cases.leaving.stop_takes_restoring_servers_for_workers`.

**Found by** a model that tried to break the fix of [bug 842](842-stop-takes-cut-off-servers-for-workers.md). Nothing was lost, as no write could have been made yet.

**Cause.** A server in `open` answers, and is unfinished. So after 3 s it passed for a rank that still works.

**Fix.** Answers count only once the restore has ended.

**Cost.** The command waits for as long as the restore takes.
