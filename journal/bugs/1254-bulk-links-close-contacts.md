# A burst of blocks closed a rank's links to its contacts

Rank: 3. Status: fixed. Tests: `flow.Policy.ABurstOfBulkLinksClosesNoSmallLinkWithinTheBudget`.

It was found by reading, while planning for callers that dial keepers.

**Cause.** Beyond the budget, the links that had been idle longest were closed. Those are the lasting ones, which a failover needs.

**Fix.** Bulk links close first, and an idle small link only if the small ones alone exceed the budget.
