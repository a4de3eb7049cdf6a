# `serve --stop` took servers that were cut off from the job for ranks that still work

Rank: 1. Status: fixed. Tests: `cases.leaving.stop_takes_cut_off_servers_for_workers`.

**Found by** a model that tried to break the fix of bug 751.

**How it showed.** Just after the start, two of nine nodes were cut off from the others, but not from the host of `--stop`. It exited with 0 after 3 s, with no last snapshot.

**Cause.** One of the two was still up and unfinished in the view, and answered the command's own dial. That proved neither that it had heard of the stop, nor that it could tell the council.

**Fix.** `WorkWatch` asks the ranks through the job, and each must hold a view that tells servers to stop. That replaces the dials, so the command's host need no longer reach every rank.
