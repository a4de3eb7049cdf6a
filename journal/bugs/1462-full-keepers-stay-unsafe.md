# A full store that lost a domain stayed unsafe after the domain was back

Rank: 2. Status: fixed. Tests: `sim.RebuildingAFullStore.EndsOnceTheLostDomainIsBack`.

A model testing the promises found 871 of 1,409 blocks unsafe for good, with the 12 survivors at 99.97% of their budgets.

**Cause.** While the domain was away, blocks were written again in a narrower code, with larger fragments, until the keepers had no byte left. A rewrite needs room for the new fragment before the old one goes.

**Fix.** The last 32nd of a budget is only for rewrites that do not grow. Credit for the old fragment, as overwrites get, would have let a rebuild take a rank past its budget.
