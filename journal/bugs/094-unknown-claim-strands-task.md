# A claim that ended `Unknown` stranded its task

Rank: 2. Status: fixed. Tests: `cases.coordination.unknown_claim_strands_task`, `recipes.TaskLedger.TheRepeatOfAClaimStrandsNoTask`.

**Found by** a model testing the ensemble calls.

**How it showed.** The repeat took another task. The first belonged to a live rank that did not know of it, for ever if there was no lease.

**Cause.** The claim's ID was lost with the exception.

**Fix.** The ledger keeps a claim until it has returned it. The next call reads that page first. This also covers an interruption while seats are
handed on. The unit test fails on the old code.

**Cost, limits and options.** Nothing in a calm run.
