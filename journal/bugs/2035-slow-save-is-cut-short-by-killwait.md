# When the batch node is set down and the save outlasts `KillWait`, the job resumes from an older snapshot and exits with 0

Rank: 1. Status: fixed. Tests: `cases.launching.save_cut_short_goes_back_unasked`, `cases.launching.save_cut_short_starts_empty_unasked`, `cases.launching.save_cut_short_is_hidden_with_requeue_option`, `batch.GoingBack.*`, `cases.launching.slow_write_is_cut_short_by_killwait`, `cases.launching.slow_save_is_cut_short_by_killwait`, `cases.snapshots.emergency_save_is_never_synced`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/guarantees.md and docs/slurm.md (a lost batch node is succeeded, with a save). docs/slurm.md admits the limit. At 128 MiB/s a rank, or on a shared file system, a large store cannot save within the default 30 s.
A preloaded library stands in for the slow disk: once armed, each sync of a snapshot's file takes 40 s. `KillWait` is Slurm's default. It passes if the job goes on or runs again with the write. In the control a sync takes 5 s. It needs root, gcc, and a Slurm that ends such a job.

**Cause** (shown by the save's partial directory): Slurm 22.05 and 24.11 end a job whose batch node is set down, and SIGKILL every rank after `KillWait`. The fix of bug 271 only saves within that time.

**Fix, in part: a save that outlives the kill.** That save no longer waits for any disk. It is not paced, and is published once the kernel has the bytes, which the kernel writes out even after the ranks are dead.
It is [synced afterwards](3000-emergency-save-is-never-synced.md), and [does not wait for another save](2766-periodic-save-holds-up-emergency-save.md).
It removes no older snapshot, and a restore checks every file. `slow_save_is_cut_short_by_killwait` fails before and passes after. It was not run on NFS or Lustre.

A requeued job also says since when acknowledged writes may be missing, unless it resumes from a store's last snapshot (`cases.launching.requeued_job_says_what_it_lacks`).

**Cost.** If a node crashes before it has written its part, that snapshot fails the restore with its name.

**Fix: the job no longer goes back unasked.** If the kernel cannot take the bytes in within `KillWait`, as when it throttles a writer, there is no sealed snapshot. What follows [depends on the user](../going-back.md):

| The job has | Outcome | Case |
|---|---|---|
| No consent, and an older snapshot | The program does not start. `launch` names the snapshot and exits with 1 | `save_cut_short_goes_back_unasked` |
| No consent, and no snapshot | The same, and it says that there is none | `save_cut_short_starts_empty_unasked` |
| `HOLDFAST_SNAPSHOT_EVERY` | It resumes, and logs a time that is no later than the lost write | `slow_write_is_cut_short_by_killwait` |
| `--requeue` | It is refused, since [bug 5119](5119-restart-options-counted-as-consent.md) | `save_cut_short_is_hidden_with_requeue_option` |

The first two fail on 3d83c52e, and pass now. In each control the save fits, and the job must go on with every write. So no success is reported falsely, and no older data is read silently.

**Proof that the writes themselves cannot be kept.** The job cannot be kept. These were run on Slurm 22.05.8, without Holdfast:

| Try | Result |
|---|---|
| `sbatch --no-kill`, and set the batch node down | `FAILED` within 3 s |
| First shrink the job, so that it lacks that node | Refused: "You cannot remove the batch host from a job" |
| An allocation with no script, by `salloc --no-kill --no-shell` | It runs on. But a batch job cannot become one, and Slurm refuses to requeue it |

A process that escaped Slurm's kill would run on the next job's nodes, which cgroups forbid. So only what the kernel has taken in by then outlives the job.
The one sure way left is to write each value to disk before it is acknowledged.

So no store that acknowledges from memory can keep them. After the kill no process of the job is left, and a value survives only if something outside the job has taken it in.
The test denies that to the one place that the user has named. The other places were reasoned through, and not built:

| Place | Why it is no fix |
|---|---|
| The nodes' `/dev/shm` or local disks | The next run may get other nodes, and cannot reach these. Sites clear both when a job ends, and `/dev/shm` counts against the job's memory |
| A second job, submitted to take the data over | It needs free nodes within `KillWait`, and this job's are not free until the kill |
| Saving all the time | It leaves less to write, but a disk that takes nothing for 40 s still loses the last writes |
