# Restarted ranks with no job on record resumed from an earlier stage's snapshot

Rank: 1. Status: fixed. Test: `Requeue.RestartsWithNoRecordTakeOnlyWhatTheirLaunchSaved`.

**Found by** a model reading `open`.

**How it showed.** A stage named its own directory, and all its ranks were restarted before their first `open`. They took the newest snapshot of the batch job's run, which was the last stage's. So did ranks whose record was lost.

**Cause.** The batch job's run stood in for the store's identity.

**Fix.** Under `launch` or `run`, they take only a snapshot that [records the same launch](../series.md#which-snapshot-a-store-resumes-from).
