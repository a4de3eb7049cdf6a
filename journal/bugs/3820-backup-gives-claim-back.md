# A backup gave an ousted job its claim back, and it saved over its successor

Rank: 1. Status: fixed. Tests: `cases.series.backup_gives_ousted_job_its_claim_back`.

**Found by** a model testing series, at e67960d4. No release had it: at 3d83c52e the first job's `close` fails.

**How it showed.** A running job's directory was backed up. The job was paused, and a second took the series and closed well. The backup was copied over the directory.
The first job woke and closed well, and readers got its state, with no word of the second's.

**Cause.** [The rule](../first-claim-only.md) assumed that nothing makes a claim again. A copy does.

**Fix.** A claim is also lost once the series has another store's snapshot with a higher number than any that this store began with.
After a rollback by hand a successor draws old numbers, so the same goes for a snapshot of any store that is no ancestor, and whose claim is there too. The first job then saves detached, and the next resume is refused.
The sticky bit may keep a start from removing an earlier claim. The start notes each such claim within its own, so that any other is known to be later. At first all were excused there, and the test's third trial lost the second job's write.

**Cost.** Each look at the claim lists the series. A job is also detached if a later snapshot of another store, or an unrelated store's claim and snapshot, is put back while it runs.
