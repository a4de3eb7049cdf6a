# Slurm 22.05 and 24.11 end a job whose batch node is set down, and all since its newest snapshot is lost

Rank: 1. Status: open. Tests: `cases.snapshots.batch_node_set_down_loses_writes`.

**Found by** a model testing the operator's tools, before the last release.

**How it shows.** After `scontrol update state=down` on the running batch node, the job fails within a second. It requeues itself, and resumes from its newest snapshot.

**Cause.** That node's `slurmd` kills the batch script and reports its end, for which the controller ends the job. `--no-kill` covers only nodes that are lost. Slurm 26.05 keeps the job.

**Why no fix is possible.** Each way out needs something that a job does not have.

| Way | What stops it |
|---|---|
| Keep the script alive | It gets SIGKILL |
| Keep its end from being reported | `slurmstepd` reports it, and runs as root |
| Move the script first | Slurm gives no notice, and cannot move a script |
| Save before the ranks end | Slurm sends SIGTERM to the ranks themselves. The library installs no handler, and a launcher that blocked the signal for them would disable the program's own |
| Keep ranks outside the job | Slurm ends all of a job's processes, and the nodes then belong to others |

A program that closes on SIGTERM (the case's `--closes`) was not saved either, in one run with `KillWait=2`. A longer wait was not tried. The runbook has the safe way to take that node out.
