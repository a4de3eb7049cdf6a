# `--requeue`, `--respawn` and `HOLDFAST_RESTARTS` let a job go back to older data

Rank: 1. Status: fixed. Tests: `cases.launching.save_cut_short_is_hidden_with_requeue_option`, `cases.respawning.respawned_ensemble_goes_back_unasked`, `batch.GoingBack.OnlyAPeriodIsConsentAndTheJobSaysWhatIsMissing`, `users.snapshots`.

**Found by** a model listing the manual's promises.

**How it showed.** A job with one of them lost acknowledged writes, exited with 0, and said so only in a log.

**Cause.** Each counted as consent, though it asks for a restart and not for a loss.

**Fix.** Only `HOLDFAST_SNAPSHOT_EVERY` counts, and a job that goes back says so on standard error, with the snapshot's time; see [going back](../going-back.md#only-a-period-is-consent).
