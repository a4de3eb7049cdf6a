# Slurm 22.05 and 24.11 end a job whose batch node is set down, and all since its newest snapshot is lost

Rank: 1. Status: partly fixed. Tests: `cases.snapshots.batch_node_set_down_loses_writes`, `cases.snapshots.batch_node_set_down_is_not_saved`.

**Found by** a model testing the operator's tools, before the last release.

**How it shows.** After `scontrol update state=down` on the running batch node, the job fails within a second. It requeues itself, and resumes from its newest snapshot.

**Cause.** That node's `slurmd` kills the batch script and reports its end, for which the controller ends the job. `--no-kill` covers only nodes that are lost. Slurm 26.05 keeps the job.

**Fixed** for ranks that outlive SIGTERM. The node that requeues the job also saves it, in the time that `KillWait` leaves. What is written after that save is still lost.

**Still open,** with no fix tried; found by a model that tried to break that fix. In a job of three nodes no range serves without the batch node, so the save waits (`cases.operator.small_job_is_not_saved_when_batch_node_is_set_down`).
And if no rank is killed with that node, servers close before the save, with no last snapshot unless the job saves itself (`cases.operator.ensemble_is_not_saved_when_drained_batch_node_is_set_down`).

**What failed.** Closing on SIGTERM does not save, even with Slurm's default `KillWait` of 30 s (3 runs of 3). `close` waits those 30 s for a rank that was killed with its whole machine.

**Why no fix is possible** for ranks that die of SIGTERM. Each way out needs something that a job does not have.

| Way | What stops it |
|---|---|
| Keep the script alive | It gets SIGKILL |
| Keep its end from being reported | `slurmstepd` reports it, and runs as root |
| Move the script first | Slurm gives no notice, and cannot move a script |
| Save before the ranks end | Slurm sends SIGTERM to the ranks themselves. The library installs no handler, and a launcher that blocked the signal for them would disable the program's own |
| Keep ranks outside the job | Slurm ends all of a job's processes, and the nodes then belong to others |

The runbook has the safe way to take that node out.
