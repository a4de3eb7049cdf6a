# Ranks tell their launcher

**The problem.** `run` and `launch` judged a job by its directory. Once that was emptied or taken, they exited with 0 for a store that was never saved ([bug 3943](bugs/3943-unmarked-record-passes-for-launchers-own.md)).
Four kinds of marks had been added to tell whose record it was, and each went with the directory.

**The rule.** A launcher owes a proof for each store that it has heard of. Ranks tell it by a Unix socket when the store opens, and when it closes.
The proof is a rank's word, that store's own record, or its sealed snapshot. If no rank has reached the launcher, it succeeds only if a file that it left in the directory still stands.

## Options

Only the chosen ones were built. The others fell by reasoning.

| Option | Verdict |
|---|---|
| More marks in the directory | They share its fate |
| Fail whenever the launcher's mark is gone | Sound, but programs tidy up after `close`, and jobs restore a lost record |
| An inherited descriptor | Python's `subprocess` closes it, and the library would write to a number that the program may have reused |
| A file that the launcher holds open | A rank cannot open it once the directory has been emptied, and on NFS the launcher loses it too |
| A TCP port | It reaches other machines, but needs a secret, a choice of network and a hole in the firewall. Its address is in a variable, which the same wrappers hide |
| **A local socket, found by a variable and by the rank's ancestors** | Chosen. `env -i` hides only the first, and a PID namespace only the second. The kernel keeps the message, so a stopped launcher delays no rank |
| **A folder in the directory, for ranks that reach no socket** | Chosen for wrappers such as `ssh`. Its loss is seen, and fails the job |

## What was harder than it looked

- **Ownership has a window.** Rank 0 writes the record before any `open` returns. A rank that died in between would have found "another job's record", and not been restarted. So rank 0 first reports the store as proposed. That gives ownership, and owes nothing.
- **One rank cannot speak for all.** At first only rank 0 used the folder. If it died between its proposal and the end of `open`, the others ran a store that nobody owed.
- **`launch` has no connection between its nodes,** by design. A task puts what it has heard into the very file that holds its rank's exit code 0, so neither can be removed alone.
  The file's name ends in a hash of its content. The supervisor reads one file for each hash, and not one for each rank.
- **A store whose ranks have all died is never saved,** and with consent that is no failure. The store that resumes it names it in its plan (`replaces`), so every rank can say so.

## What it gains

`run_misjudges_job_whose_directory_is_spoilt` tries 4 wrappers and 6 ways to spoil the directory, each with a store that is saved and one that is not.

| Of 24 | Before | Now |
|---|---|---|
| Unsaved jobs that exit with 0 | 16 | 0 |
| Saved jobs that fail, of the 21 whose reports can arrive | 8 | 0 |

The other 3 are on "another machine", and lose the whole directory. They now fail though they were saved.

It costs each rank a read of `/proc` and a `connect` for each ancestor, at `open` and at a `close` that saves.
It removed the marks of turns, of unsaved stores and of stores elsewhere.

## A second reading

A model testing this refuted part of the proof ([bug 4174](bugs/4174-launcher-ignores-unsaved-store-in-its-directory.md)). If the directory is emptied before a wrapped store's last word, evidence is left, and the launcher now uses it.

It ran 19 small programs under `run --respawn`, before this work and after: with no store, tidying up, in network and user namespaces, and dying whole with the record or directory lost. Three differ:

| Program | Before | Now |
|---|---|---|
| Opens no store, and removes the directory | 0 | Fails, as the manual says |
| Dies before its first snapshot and loses its record, so the restart is empty | 0 | Fails, rightly |
| Dies twice with no snapshot in between, and loses its record both times | 0 | Fails, though it is saved: the last store can name only the one whose snapshot it resumed |

The last is a false alarm, and was left. Reports from several nodes have no order, so nothing shows that the middle store came before the saved one.
On a full disk, `launch` ends once there is room, as it did before, with code 0 for a saved job. Other users' reports are refused by the socket's credentials; that was read, not tried.
