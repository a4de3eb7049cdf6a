# A launcher exits with 0 though its emptied directory shows a store that ended unsaved

Rank: 1. Status: partly fixed. Tests: `cases.startup.run_misses_wrapped_store_after_tidying`.

**Found by** a model testing the fix of [bug 3943](3943-unmarked-record-passes-for-launchers-own.md), whose proof it refutes in part.

**How it showed.** A program closed one store. Another, on "another machine", ended unsaved. The directory had been emptied before that opened, or while it ran. `run` exited with 0.

**Cause.** The proof held only if the directory is emptied last. Otherwise the second store's record is there, and the launcher took it for another job's. And a rank that found no launcher's folder left no report.

**Fix.** If no launcher's folder is whole, the record counts. A rank 0 that reaches nobody leaves its report in a common folder until its store is saved, and a launcher that has lost its own reads that.
Another job that has taken the directory with no launcher, and is not yet saved, now fails this one too. It did so already if the folder was whole.

**Reopened.** If a wrapped store's rank 0 dies in `open`, nobody leaves a report. And a store puts back its removed record, but not its report. Once a later store has replaced the record, `run` exits with 0: `cases.startup.run_misses_wrapped_store_without_report`.
