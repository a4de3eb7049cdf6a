# A failed write of the job's record was never repeated, nor a deleted record written again

Rank: 1. Status: fixed. Tests: `cases.startup.guest_of_paused_jobs_successor_is_misled`, `cases.startup.guest_under_run_gets_another_jobs_store`, `cases.startup.restart_joins_the_job_that_took_its_directory`, `cases.startup.remains_of_dead_job_block_its_successor`, `cases.startup.job_on_other_host_takes_paused_jobs_directory`, `cases.startup.job_with_private_mount_is_refused`, `cases.startup.second_job_takes_paused_jobs_directory`, `cases.recovery.failed_record_write_loses_job`, `cases.recovery.deleted_record_is_never_rewritten`, `bootstrap.OneJob.ARecordThatIsDeletedOrDamagedIsWrittenAgain`, `cases.startup.second_job_takes_emptied_directory`.

**Found by** a model following up leads.

**How it showed.** After a full disk during restarts, or a purge of the file, tools and restarts could not find the live job, and a second,
empty one started beside it.

**Cause.** The keeper wrote only when a view changed, took the write for done before it was, and never wrote where there was no record.

**Fix.** The keeper looks at the file once a second. It repeats a write until that succeeds, and restores a record that is missing or
damaged at two looks in a row. One look is not enough, as the file also goes when a program removes the directory on its way out. A write
that is repeated may come from a keeper that was cut off meanwhile, so it never replaces a record that lists a process which it does not
know. Both cases failed before and pass now.

**Cost.** One read of the file a second, by one rank of the job, or of each node with a rendezvous.

**Second fix.** That of bug 2034 covers a deleted record. For an emptied directory, the job now holds a local name on each of its nodes, and a rank 0 that finds it waits 4 s for the record too.
`second_job_takes_emptied_directory` fails before and passes after. It costs one socket a node.

**Third fix.** A paused job cannot restore its record, but still holds its local name. So rank 0 refuses to launch where there is no record, if that name's holder has the very same directory, as `/proc/PID/root` shows.
The error names that process. `second_job_takes_paused_jobs_directory` fails before and passes after. The check comes only once all ranks have arrived, so a restarted rank 0 still waits for its job's record.
Its cost: removing the directory no longer gets a new job past a rank that is left on rank 0's host.

**Fourth fix.** A job on another host could still take the directory of one that was paused, for good. [A path is no identity](../path-is-no-identity.md): the first job now leaves its record beside the other's, and guests, commands, restarts and new jobs are refused and told the way to each.
A guest or restart that `run` or `launch` started accepts only that launcher's store, during the pause too.

**No store could do more.** What is left is a guest that has only the path, between the removal and the moment when the first job next runs and writes.

1. The first job is paused, so it sends and writes nothing, and its record is gone. To a launch on other hosts, that is the same as a first job which was killed, or never ran. The launch must start then, so it starts here.
2. The guest sees the same files and messages as in that other history, in which it must reach the second job. So it does here.
3. It then gets true answers from the one store that its path names. The first job's keys stay in the first job, and nothing is reported as saved that is not.

A first job that has lost most of its council stays unseen too. Its record is gone and it can decide nothing, which is just how a job looks that the user has given up, and whose successor must serve its guests.
`cases.startup.job_without_council_disturbs_its_successor` checks that guests get no wrong answer then, and that the first job's ranks report no success.

This bug is of guests, commands and starts. A launcher's own looks at the directory are [bug 3942](3942-launcher-judges-by-another-jobs-record.md).

The first test checks each of these, and that both jobs can be reached afterwards. A job that runs notices at its next look at the record, once a second. No rate would close that gap, as a pause may come between any two looks.

| Way | Why not |
|---|---|
| Refuse whenever the local name is held | Jobs with private mounts, such as Slurm's `/tmp`, share a path and not a directory |
| Wait 4 s in every empty directory | Every first start would pay, and a paused job would still lose |
