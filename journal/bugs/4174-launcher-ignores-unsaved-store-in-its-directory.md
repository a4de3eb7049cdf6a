# A launcher exits with 0 though its emptied directory shows a store that ended unsaved

Rank: 1. Status: fixed. Tests: `cases.startup.run_misses_wrapped_store_after_tidying`, `cases.startup.run_misses_wrapped_store_without_report`.

**Found by** a model testing the fix of [bug 3943](3943-unmarked-record-passes-for-launchers-own.md), whose proof it refutes in part.

**How it showed.** A program closed one store. Another, on "another machine", ended unsaved. The directory had been emptied before that opened, or while it ran. `run` exited with 0.

**Cause.** The proof held only if the directory is emptied last. Otherwise the second store's record is there, and the launcher took it for another job's. And a rank that found no launcher's folder left no report.

**Fix.** If no launcher's folder is whole, the record counts. A rank 0 that reaches nobody leaves its report in a common folder until its store is saved, and a launcher that has lost its own reads that.
Another job that has taken the directory with no launcher, and is not yet saved, now fails this one too. It did so already if the folder was whole.

**Second fix.** A model reading this found two ways to lose that report, after which a later store replaced the record and `run` exited with 0.
Rank 0 died in `open`, and nobody else wrote one. Or the directory was emptied, and the store put back only its record.
Now whoever launched the store writes the report, and so does each seat of the council, as the former may die first. All ranks would be thousands of writers to one file. A rank that puts the record back writes the report first.

The second case then seemed to hang. It had killed rank 0 at its `mkdir` of the folder, which a seat now made first, so rank 0 lived. It now kills at rank 0's first look for the folder, and all three forms still fail without the fix.
