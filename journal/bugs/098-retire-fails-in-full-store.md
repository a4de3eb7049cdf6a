# `retire` failed in a full store, and freed nothing

Rank: 3. Status: fixed. Tests: `cases.coordination.retire_fails_in_full_store`, `recipes.TaskLedger.ALedgerThatHasFilledTheStoreIsRetired`.

**Found by** a model testing the ensemble calls.

**How it showed.** It ended `Full` however often it was repeated.

**Cause.** It put up to 1,024 seals and a longer header before it erased anything.

**Fix.** On `Full` it closes every page in place, which shrinks it and ends its claims, erases the results, and seals then. The unit test fails on the
old code.

**Cost, limits and options.** If other data has filled the store, it still ends `Full` after freeing the results. Seals that need no room would have
to exist from the start, or each new page would have to read the header, which would be a hot key.
