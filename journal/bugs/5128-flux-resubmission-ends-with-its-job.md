# `--resubmit 'flux batch …'` succeeded, and the successor ended with the job

Rank: 3. Status: fixed. Tests: `batch.HostOptions.RefuseAResubmissionToTheJobsOwnFluxInstance`.

**Found by** a model comparing Holdfast with the sources of outside systems.

**How it showed.** Only by reading flux-core.

**Cause.** Inside a batch job, that command submits to the job's own instance.

**Fix.** `launch` refuses it, and names `flux --parent batch`, as the manual now does. It cannot see into a script that makes the same mistake.
