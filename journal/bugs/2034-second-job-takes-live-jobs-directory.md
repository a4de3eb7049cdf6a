# A job that is launched just after `holdfast.job` was deleted takes the directory of a job that still runs, for good

Rank: 1. Status: open. Tests: `cases.startup.second_job_takes_live_jobs_directory`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/startup.md (`open` refuses a running rank), the manual (a lost record is restored in 3 s) and so docs/guarantees.md. docs/startup.md does tell users not to delete the directory's files. A script that clears the record before it starts, and is started twice, does just this.
It passes if the directory still leads to the first job's data 6 s after the second launch has opened or failed. In the control that launch comes 4 s after the deletion. It needs nothing special.

**Cause** (read; the effect is shown): `Startup::directory_is_free` in src/bootstrap/startup.cpp takes a missing record for a free directory at once. The live job's keeper restores a record only at its second look, a second apart, and never replaces another job's. Bug 42 left this.
