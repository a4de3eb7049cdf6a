# An ensemble whose servers had all died resumed from an older snapshot unasked

Rank: 1. Status: fixed. Tests: `cases.respawning.ensemble_goes_back_unasked`.

**Found by** a model that read each way in which a job resumes, at 3d83c52e.

**How it showed.** A job had an operator's snapshot and a later write. All its servers were killed. Its members then read the older value.

**Cause.** A restart of all ranks counts as the wish to resume. But with `--members`, `launch` restarts servers without `--respawn`. It also restarts ranks on spares.

**Fix.** Without `--respawn`, `--requeue` or `HOLDFAST_SNAPSHOT_EVERY`, such a store [resumes only from its own sealed snapshot](../going-back.md). Otherwise the job fails, and names the newest.
