# A launcher judges its job by the record of another job that has taken its directory

Rank: 1. Status: open. Tests: `cases.startup.run_takes_another_jobs_record_for_its_own`.

**Found by** a model reading the fixes of [bug 42](042-record-is-not-rewritten.md) and bug 2034.

**How it shows.** A job of `holdfast run` is paused, and its directory is removed. A job on another host takes the directory, and closes well. The first job's rank wakes and exits with 0, without `close`.
`run` exits with 0, though its store has no last snapshot. With its own record there it fails, and says so.

**Cause.** A launcher takes any record but the one that it found at its start for its own (`why_any_unsaved`, `records_of_job`, `JobNotes::own_job`).
Read, but not tried: `launch` ends by the same function. `DeadStoreWatch` and the supervisor attach by the path too, so they may judge the other store, or ask it to recover. And once the other job has ended, respawned ranks may take it for the store that they replace.

**To avoid it.** Give each job its own `HOLDFAST_DIR`, which `run` and `launch` do by default, and do not empty one while its job runs.

**The likely fix.** The record should name the launcher's turn, as the view does, and a launcher should accept only its own. Ranks from which a wrapper hides `run`'s variables have no turn, so `run` must first leave them a mark, as `launch` does.
A look at the view alone would not do, as the other job has ended by the time of the exit code.
