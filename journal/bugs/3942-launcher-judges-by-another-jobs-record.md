# A launcher judges its job by the record of another job that has taken its directory

Rank: 1. Status: fixed. Tests: `cases.startup.run_takes_another_jobs_record_for_its_own`, `cases.launching.launch_takes_another_jobs_record_for_its_own`.

**Found by** a model reading the fixes of [bug 42](042-record-is-not-rewritten.md) and bug 2034.

**How it showed.** A job of `holdfast run` is paused, and its directory is removed. A job on another host takes the directory, and closes well. The first job's rank wakes and exits with 0, without `close`.
`run` exits with 0, though its store has no last snapshot. With its own record there it fails, and says so.

**Cause.** A launcher took any record but the one that it found at its start for its own. `launch` ends by the same function, and its case showed the fault too.

**Fix.** Rank 0 marks each new store with its launch and its launcher's turn, and each launcher leaves a mark that goes when the record is lost.
A launcher whose mark is gone disowns a store of another turn, or of none. It then fails, restarts no rank, and neither watches nor recovers that store. The cases check only the exit code.
[The journal](../path-is-no-identity.md#launchers) has the options. The fix of [bug 3943](3943-unmarked-record-passes-for-launchers-own.md) has replaced these marks.
