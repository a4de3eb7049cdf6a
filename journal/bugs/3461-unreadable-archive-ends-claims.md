# A healthy job never claims its moved snapshot directory again if it may not list the archive

Rank: 1. Status: fixed. Tests: `cases.series.unreadable_archive_ends_claims_of_healthy_job`.

**Found by** a model testing the fixes of series, starts and restores.

**How it showed.** After `mv saved archive`, the archive was given to another user. The job made no claim in `saved` for 20 s. A second opened there, and the first job's `close` failed. It showed in 4 of 4 runs, 0 of 2 controls, and 0 of 3 runs before the second fix of bug 3180. 1a94ae0c has no fence. The promise is that of bug 3460.

**Cause** (read). `ClaimKeeper::Claim::look` lists the directory that was moved before it makes its claim. That throws at every look, and the descriptor is never dropped. A directory that was removed on NFS should do the same, with `ESTALE`, which was not tried.

**Fix.** The keeper no longer looks into the moved directory.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** Bug 3180 is open again for a job whose `HOLDFAST_DIR` its successor cannot see. That needs a long pause as well, and these bugs needed no fault.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). One that has lost it saves in a folder of its own.
