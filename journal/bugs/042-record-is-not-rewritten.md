# A failed write of the job's record was never repeated, nor a deleted record written again

Rank: 1. Status: open. Tests: `cases.recovery.failed_record_write_loses_job`, `cases.recovery.deleted_record_is_never_rewritten`, `bootstrap.OneJob.ARecordThatIsDeletedOrDamagedIsWrittenAgain`, `cases.startup.second_job_takes_emptied_directory`.

**Found by** a model following up leads.

**How it showed.** After a full disk during restarts, or a purge of the file, tools and restarts could not find the live job, and a second,
empty one started beside it.

**Cause.** The keeper wrote only when a view changed, took the write for done before it was, and never wrote where there was no record.

**Fix.** The keeper looks at the file once a second. It repeats a write until that succeeds, and restores a record that is missing or
damaged at two looks in a row. One look is not enough, as the file also goes when a program removes the directory on its way out. A write
that is repeated may come from a keeper that was cut off meanwhile, so it never replaces a record that lists a process which it does not
know. Both cases failed before and pass now.

**Cost.** One read of the file a second, by one rank of the job, or of each node with a rendezvous.

**What is left.** A new job that launches within two seconds of a deletion still takes the directory. Nothing is left there to tell it of
the old one.

**Open.** The fix of bug 2034 covers a deleted record. If the whole directory is emptied, or the job is also paused, a launch in the next 2 s still takes it, and the first job is not told. Its ranks keep their data; new guests reach the second job.
Waiting in every empty directory would cover the first at 4 s a start, and was not built. Neither was a local name for the directory, which would cover launches on the same machines.
