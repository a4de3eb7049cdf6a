# A launcher whose directory was emptied accepts a record that has no mark, or no record

Rank: 1. Status: fixed. Tests: `cases.startup.run_owes_no_save_once_its_record_is_gone`, `cases.startup.run_misjudges_job_whose_directory_is_spoilt`, `cases.launching.launch_owes_no_save_once_its_record_is_gone`, `batch.OwnStoresTest.*`.

**Found by** a model reading its own fix of [bug 3942](3942-launcher-judges-by-another-jobs-record.md).

**How it showed.** As in that bug, a job's directory is emptied, and all its ranks exit with 0 without `close`. The launcher still exits with 0 if the job that took the directory left no mark.
That job may be of an earlier release, or have died between writing its record and its mark, or the directory may have been emptied once more.
The launcher also does if only the record was removed, and the other job is a share of a `run` on several machines, which leaves the first launcher's mark.
And the emergency save's `replace_lost_council` reads the view by its path, so it relies on `recover`'s own refusals.

**Cause.** A store without a mark counts as the launcher's own, since a job that restores its lost record does not restore the mark. And no record at all means that no store is owed, since programs may tidy up.

**Fix.** [Ranks tell their launcher](../ranks-tell-their-launcher.md) of each store by a socket. A store that it has heard of needs proof of its last snapshot, and a record that it has not heard of is another job's.
A launcher that has heard nothing fails unless its directory has lost nothing. `replace_lost_council` asks the same rule, and `cases.snapshots.two_nodes_are_not_sealed_when_batch_node_is_set_down` takes it through an emergency save.

**What no launcher could see.** One store's ranks reach the launcher, and save. The program then opens another behind a wrapper that cuts every way to the launcher but the directory, and the directory is emptied after that store has last written there ([bug 4174](4174-launcher-ignores-unsaved-store-in-its-directory.md) had the other orders, and a store whose rank 0 dies in `open`). A store that runs on for about two seconds puts back its report with its record.
The launcher has the same evidence as for a program that closes one store and tidies up, which must succeed. The manual says so.
