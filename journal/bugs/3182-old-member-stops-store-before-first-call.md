# An old member's `serve --stop` closes the store if its successor has yet to make a call

Rank: 2. Status: fixed. Tests: `cases.launching.old_member_stops_store_before_first_call`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** A member was restarted, and had attached. `serve --stop` under the old process's variables succeeded, and the successor's puts ended `Closed`, in 5 of 5 runs and 0 of 4 controls, and at 1a94ae0c too. The promise: if the old processes return, their calls end with `Closed`.

**Cause.** The view learns of a member's new life only from that life's first call (`Gateway::on_call`), and not from `launch` or `attach`. Until then the fence of bug 2947 was open, which is for as long as a model takes to start.

**Fix.** `launch` marks each restart in the job's directory before it starts it. `serve --stop`, `drain` and `recover` go by that mark, and ask the job too (bug 3465). The case fails before and passes after.
Having `launch` tell the view was not built: a restart would have to wait for a council, or go unfenced without one.

**Cost.** An empty file for each restart of a member. Like the note that stops the servers, it needs a directory that can be written.
