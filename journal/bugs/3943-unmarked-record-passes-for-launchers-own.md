# A launcher whose directory was emptied accepts a record that has no mark, or no record

Rank: 1. Status: open. Tests: `cases.startup.run_owes_no_save_once_its_record_is_gone`.

**Found by** a model reading its own fix of [bug 3942](3942-launcher-judges-by-another-jobs-record.md). The case shows the form with no record. The others were read, and not tried.

**How it shows.** As in that bug, a job's directory is emptied, and all its ranks exit with 0 without `close`. The launcher still exits with 0 if the job that took the directory left no mark.
That job may be of an earlier release, or have died between writing its record and its mark, or the directory may have been emptied once more.
The launcher also does if only the record was removed, and the other job is a share of a `run` on several machines, which leaves the first launcher's mark.
And the emergency save's `replace_lost_council` reads the view by its path, so it relies on `recover`'s own refusals.

**Cause.** A store without a mark counts as the launcher's own, since a job that restores its lost record does not restore the mark. And no record at all means that no store is owed, since programs may tidy up.

**To avoid it.** Do not empty a job's directory while it runs, and close each store.

**The likely fix.** Ranks tell their launcher of each store, and of its last snapshot, by a way that does not pass through the directory.
