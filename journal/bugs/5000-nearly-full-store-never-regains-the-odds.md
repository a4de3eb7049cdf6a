# After two deaths a nearly full store never repaired its blocks for the odds, and 5% then lost 177 of 268

Rank: 1. Status: fixed. Tests: `cases.coding.nearly_full_store_never_regains_the_odds`, `membership.SafetyOfCodedJob.AThinBlockIsNotSafeButHoldsNoLauncherUp`.

**Found by** a model testing blocks on real processes, at f119590d.

**How it showed.** A job of 48 nodes at 77% of its budget lost two keepers of a crew. `status` said `SAFE` and "nothing to do", with a chance of loss of over 2%.

**Cause.** A rewrite for the odds was optional, and so could not use the fifth of the budget that is kept for repair. The verdict never looked at the odds.

**Fix.** A [thin](../block-levels.md) block is repaired like an unsafe one, and the job is `DEGRADED` until then. In the case, the fullest rank ends at 84%, so new data is `Full` afterwards.
