# If rank 0 gives up during a restore, a second job takes the healthy job's series

Rank: 1. Status: fixed. Tests: `cases.series.rank_0_takes_claim_along_in_restore`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** Rank 0 of six got SIGTERM in a restore, which the others finished. A second job then opened on the series, and the first ended without its last snapshot, in 5 of 5 runs and 0 of 3 controls. The promise: while one store saves in a directory, another fails in `open`.

**Cause** (read, not proved by a fix). Since the fix for a failed start, `open_session` calls `Tenancy::keep` after the restore. So rank 0 withdraws the whole job's claim when only its own `open` fails.

**Fix.** A rank 0 that gives the restore up for a reason of its own leaves the claim in place. If the whole job then dies, the claim's record shows that. The case fails before and passes after.

**Cost.** None is known.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). No claim is withdrawn now.
