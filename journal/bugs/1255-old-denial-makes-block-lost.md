# A coded block was called lost on the word of a keeper that had got its fragment since

Rank: 1. Status: fixed. Tests: `replication.MissedRow.IsListedIfItHasArrivedSinceItWasDenied`.

One seed in 8,881 got `Lost` for a block of 6+5 after five nodes had died. It looked like a true loss, but all six others had their rows.

**Cause.** A get just after the put had asked the last keeper before its fragment arrived. The gather succeeded and was kept. After the failure a rewrite found it, and reported its old denial.

**Fix.** A gather that finds too few rows asked those keepers again. Since [1460](1460-lost-block-comes-back.md) the primary asks them for a final answer instead.
