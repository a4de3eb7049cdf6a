# When the batch node is set down and the save outlasts `KillWait`, the job resumes from an older snapshot and exits with 0

Rank: 1. Status: open. Tests: `cases.launching.slow_save_is_cut_short_by_killwait`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/guarantees.md and docs/slurm.md (a lost batch node is succeeded, with a save). docs/slurm.md admits the limit. At 128 MiB/s a rank, or on a shared file system, a large store cannot save within the default 30 s.
A preloaded library stands in for the slow disk: once armed, each sync of a snapshot's file takes 40 s. `KillWait` is Slurm's default. It passes if the job goes on or runs again with the write. In the control a sync takes 5 s. It needs root, gcc, and a Slurm that ends such a job.

**Cause** (shown by the save's partial directory): Slurm 22.05 and 24.11 end a job whose batch node is set down, and SIGKILL every rank after `KillWait`. The fix of bug 271 only saves within that time.
