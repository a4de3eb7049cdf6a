# A healthy job never claims its moved snapshot directory again if a job starts in the archive

Rank: 1. Status: fixed. Tests: `cases.series.job_in_archive_ends_claims_of_healthy_job`.

**Found by** a model testing the fixes of series, starts and restores.

**How it showed.** After `mv saved archive`, a second job started at once in `archive`. The first made no claim in `saved` for 20 s. A third opened there, and the first job's `close` failed. It showed in 4 of 4 runs, 0 of 2 controls, and 0 of 3 runs before the second fix of bug 3180. 1a94ae0c has no fence. The promise: a running job makes the directory again within 2 s, and while it saves there another fails in `open`.

**Cause** (read). `ClaimKeeper::Claim::look` checks the fence in the directory that was moved. It takes the archive's rightful tenant for a store that has ousted it, and that is for good.

**Fix.** The keeper no longer looks into the moved directory.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** Bug 3180 is open again for a job whose `HOLDFAST_DIR` its successor cannot see. That needs a long pause as well, and these bugs needed no fault.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). One that has lost it saves in a folder of its own.
