# A job that is launched just after `holdfast.job` was deleted takes the directory of a job that still runs, for good

Rank: 1. Status: fixed. Tests: `cases.startup.guest_of_paused_jobs_successor_is_misled`, `cases.startup.job_on_other_host_takes_paused_jobs_directory`, `cases.startup.second_job_takes_live_jobs_directory`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/startup.md (`open` refuses a running rank), the manual (a lost record is restored in 3 s) and so docs/guarantees.md. docs/startup.md does tell users not to delete the directory's files. A script that clears the record before it starts, and is started twice, does just this.
It passes if the directory still leads to the first job's data 6 s after the second launch has opened or failed. In the control that launch comes 4 s after the deletion. It needs nothing special.

**Cause** (read; the effect is shown): `Startup::directory_is_free` in src/bootstrap/startup.cpp takes a missing record for a free directory at once. The live job's keeper restores a record only at its second look, a second apart, and never replaces another job's. Bug 42 left this.

**Fix.** If the record is missing but a job's notes are there, or the record vanishes during the start, rank 0 waits 4 s for that job to restore it. The case and its control exit with 0. A directory that was emptied is [bug 42](042-record-is-not-rewritten.md).

**Cost.** A start takes 4 s longer after only `holdfast.job` was removed.

If the first job is paused throughout those 4 s, a second can start on other hosts. The fourth fix and the proof of [bug 42](042-record-is-not-rewritten.md) cover that, and the control of the first test removes only the record.
What the first job's launcher then makes of the second's record is [bug 3942](3942-launcher-judges-by-another-jobs-record.md).
