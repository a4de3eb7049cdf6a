# A path is no identity

**The problem.** If a paused job's directory is emptied, a job on other hosts starts in it, and no rule can stop that ([bug 42](bugs/042-record-is-not-rewritten.md) has the proof).
The first job then woke, saw a stranger's record, and did nothing. Its own guests got "not found" for acknowledged keys, for good.

**The rule.** A job that finds a stranger's record leaves its own beside it, in `holdfast.rivals/LAUNCH`. While it may run, whoever has only the path is refused.
A process that `run` or `launch` started knows its store by the launcher's turn, and accepts no other.

## Options

| Option | Verdict |
|---|---|
| Wait longer in an empty directory | Every first start pays, and a longer pause still loses |
| The first job takes its directory back | The second has acknowledged writes too, and its guests would be misled instead |
| One file for the rival, written by any rank that finds a stranger | The first prototype. Its case passed 3 of 3. But the remains of a dead job would block its successor, and the second job could not be reached at all |
| **A folder for each job, begun only while most of the council answers** | Chosen. Each folder serves as that job's directory, so both can be read, saved and stopped |
| Put the turn in the job's record | It would save a round trip. But the last release could not read that record, and would refuse the directory |
| Refuse in every `attach` | Launchers and starts take a failed `attach` for "no job", and would act on that. So only users' guests and commands go through `attach_to_own_job` |

## What each part gains

Each of the first four cases fails at 3d83c52e.

| Part | Case |
|---|---|
| Guests are refused | `job_on_other_host_takes_paused_jobs_directory` |
| Both jobs keep a folder, and commands are refused too | `guest_of_paused_jobs_successor_is_misled` |
| A launcher's guest compares the turn, during the pause too | `guest_under_run_gets_another_jobs_store` |
| Restarts and new jobs are refused | `restart_joins_the_job_that_took_its_directory` |
| Only a job with its council contests | `remains_of_dead_job_block_its_successor` guards that. It passes at 3d83c52e, where nothing contests |

## Cost

- Each `attach` reads the record once more, and looks for one folder. Under a launcher it also fetches the view once more.
- The record's keeper looks for that folder once a second.
- A guest that outlives its launcher no longer attaches to the next store in that directory, unless `HOLDFAST_LAUNCH_TURN` is unset.
- A rival whose hosts have gone silent keeps others refused until its folder is removed, as a silent job's record always has.

## Launchers

A launcher judged its job by whatever record it found ([bug 3942](bugs/3942-launcher-judges-by-another-jobs-record.md)). Only the last option was built.

| Option | Verdict |
|---|---|
| Compare the turn in the view | The other job may have ended by the time of the exit code |
| Accept only a store that is marked with the launcher's turn | A wrapper may hide the turn, each share of a `run` on several machines has its own, and a job that restores its record has lost the mark |
| Fail if the launcher's own mark is gone | A job may lose its directory, restore its record and close well |
| **Disown a store only if the launcher's mark is gone, and the store's names another turn or none** | Chosen. Nothing changes in a directory that has kept its record, and no record changes its format |

It costs a small file for each launcher, which stays, and one write at each store's start. A launcher whose directory was taken fails even if its store was saved, or owed no snapshot.
A record without a mark still passed ([bug 3943](bugs/3943-unmarked-record-passes-for-launchers-own.md)), so the marks have gone: [ranks tell their launcher](ranks-tell-their-launcher.md).
