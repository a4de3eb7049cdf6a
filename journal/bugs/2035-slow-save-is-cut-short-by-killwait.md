# When the batch node is set down and the save outlasts `KillWait`, the job resumes from an older snapshot and exits with 0

Rank: 1. Status: open. Tests: `cases.launching.slow_save_is_cut_short_by_killwait`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/guarantees.md and docs/slurm.md (a lost batch node is succeeded, with a save). docs/slurm.md admits the limit. At 128 MiB/s a rank, or on a shared file system, a large store cannot save within the default 30 s.
A preloaded library stands in for the slow disk: once armed, each sync of a snapshot's file takes 40 s. `KillWait` is Slurm's default. It passes if the job goes on or runs again with the write. In the control a sync takes 5 s. It needs root, gcc, and a Slurm that ends such a job.

**Cause** (shown by the save's partial directory): Slurm 22.05 and 24.11 end a job whose batch node is set down, and SIGKILL every rank after `KillWait`. The fix of bug 271 only saves within that time.

**Why it is open.** No fix was built. These were weighed, by reasoning alone:

| Option | Why not |
|---|---|
| Keep the job | The controller has ended it before any task hears of that |
| Outlive the kill | A process would have to escape Slurm's tracking. Cgroups forbid that, and the nodes belong to the next job |
| Leave the data in `/dev/shm` or on local disks | Sites clear those after a job, and the requeued job may get other nodes |
| Save only what changed since the last snapshot | It helps only if that fits into `KillWait`, and needs a new snapshot format |
| Log each write to disk before it is acknowledged | The only sure way, but the store would run at the file system's speed |

So where only the file system outlives the job, no more can be kept than it takes in during `KillWait`.

**What was done.** A requeued job now says since when acknowledged writes may be missing, unless it resumes from a store's last snapshot.
`cases.launching.requeued_job_says_what_it_lacks` fails at 1a94ae0c, and passes now.
