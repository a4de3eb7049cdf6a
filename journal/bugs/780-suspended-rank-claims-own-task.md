# A suspended rank was given the task that it held, again and again

Rank: 3. Status: fixed. Tests: `cases.coordination.suspended_rank_claims_its_own_task`.

**Found by** a model that read the ledger. With one link cut, ten claims in a row gave task 80. A program that feeds a pool of workers computed one task in all of them.

**Cause.** A suspended rank's calls work, but it is down in its own view too. So it took its own claims for abandoned.

**Fix.** A process takes its own claims over only by their leases.

**Test.** The case fails before the fix.

**Cost.** None. Other ranks still take a suspended rank's tasks over at once, as the manual says.
