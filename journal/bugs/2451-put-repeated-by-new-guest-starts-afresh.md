# A put that is repeated through a new attachment never goes on from its pieces

Rank: 3. Status: open. Tests: `cases.coding.put_repeated_by_new_guest_starts_afresh`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** At 80 Mbit/s, eight guests in turn put the same 24 MiB, and all fail, in 3 of 3 runs and 0 of 3 controls. So do one process's puts under a new key each time. It passes at 1a94ae0c. The promise: a put of the same bytes within 30 s goes on from where it stopped.

**Cause.** New with the fix of bug 2058. Only the `FailedPuts` of the store that made the first try knows its name, and only under the same key.

**Fix.** A gateway's `FailedPuts` now also sees its guests' puts, and knows a repeat by its bytes under any key. Tries through different ranks are [bug 2601](2601-put-repeated-by-other-rank-starts-afresh.md).

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** A gateway hashes a guest's block that has failed, and its repeat.

**Open** for its remainder, [bug 2601](2601-put-repeated-by-other-rank-starts-afresh.md), which has the test.
